//! The choice of loopback ports.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;

use anyhow::{Context, ensure};
use rand::Rng;

/// Below the kernel's ephemeral range, so that no outgoing connection takes the port of a node that is down.
const AUTOMATIC_PORTS: Range<u16> = 10_000..32_000;

pub(crate) fn get_loopback_address(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

/// Returns whether the TCP `address` is free and, if so, reserves it against other callers until this process exits.
///
/// The node must bind the TCP port itself, and releases it while it is down, so the reservation is the UDP port with
/// the same number.
fn reserve_address(address: &SocketAddr) -> bool {
    UdpSocket::bind(address).ok().filter(|_| TcpListener::bind(address).is_ok()).map(std::mem::forget).is_some()
}

/// Returns `address_count` free loopback TCP addresses that no concurrent cluster will choose.
pub fn find_free_addresses(address_count: usize) -> anyhow::Result<Vec<SocketAddr>> {
    let first_port = rand::rng().random_range(AUTOMATIC_PORTS);
    let candidates = (first_port..AUTOMATIC_PORTS.end).chain(AUTOMATIC_PORTS.start..first_port);
    let free_addresses = candidates.map(get_loopback_address).filter(reserve_address);
    let addresses: Vec<_> = free_addresses.take(address_count).collect();
    ensure!(addresses.len() == address_count, "fewer than {address_count} TCP ports are free in {AUTOMATIC_PORTS:?}");
    Ok(addresses)
}

/// Returns the nodes' HTTP addresses: the ports after `base_port`, or any free ones if `base_port` is 0.
pub(crate) fn choose_node_addresses(base_port: u16, node_count: usize) -> anyhow::Result<Vec<SocketAddr>> {
    if base_port == 0 {
        return find_free_addresses(node_count);
    }
    let last_port = u16::try_from(usize::from(base_port) + node_count)
        .with_context(|| format!("base port {base_port} leaves no room for {node_count} nodes"))?;
    let check_address = |address| match TcpListener::bind(address) {
        Ok(_) => Ok(address),
        Err(error) => Err(error).context(format!("cannot listen on {address}; choose another --base-port")),
    };
    (base_port + 1..=last_port).map(get_loopback_address).map(check_address).collect()
}
