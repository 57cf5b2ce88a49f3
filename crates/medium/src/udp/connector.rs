//! Connects a node to the UDP medium.

use std::io;
use std::net::ToSocketAddrs;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use slotledger_radio::{Radio, RadioConnector, RadioError, RadioParameters};

use crate::{NodeIndex, UdpRadio};

/// The [`RadioConnector`] of the UDP medium. Clones share the connected radio.
#[derive(Clone)]
pub struct UdpConnector {
    medium_address: String,
    node: NodeIndex,
    parameters: RadioParameters,
    radio: Arc<OnceLock<Arc<UdpRadio>>>,
}

impl UdpConnector {
    /// `medium_address` is `host:port`, and is resolved at each attempt.
    pub fn new(medium_address: &str, node: NodeIndex, parameters: RadioParameters) -> Self {
        Self { medium_address: medium_address.into(), node, parameters, radio: Arc::default() }
    }

    /// Returns the radio, once it is connected.
    pub fn get_radio(&self) -> Option<&UdpRadio> {
        self.radio.get().map(Arc::as_ref)
    }
}

impl RadioConnector for UdpConnector {
    fn connect(&self, timeout: Duration) -> Result<Arc<dyn Radio>, RadioError> {
        let address = self.medium_address.to_socket_addrs()?.next();
        let address = address.ok_or_else(|| io::Error::other("the host has no address"))?;
        let radio = UdpRadio::connect(address, self.node, self.parameters, timeout)?;
        Ok(self.radio.get_or_init(|| radio.into()).clone())
    }
}
