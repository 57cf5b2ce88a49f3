//! The directory that holds every key, the genesis and each node's configuration and disk.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, ensure};
use slotledger_crypto::{MAX_NODE_COUNT, NodeIndex};
use slotledger_ledger::{Catalog, Date, Genesis, GenesisParameters, ProvenKey};
use slotledger_node::{Config, adopt_vote_record, create_founding_marker};

use crate::ports::get_loopback_address;
use slotledger_ceremony::files::read_json;
use slotledger_ceremony::{
    GENESIS_FILE, NODE_CONFIG_FILE, NodeSettings, create_node_directory, generate_key, get_key_paths, publish_genesis,
};

const MIN_NODE_COUNT: usize = 4;
const OFFICER_COUNT: usize = 3;
const OFFICER_THRESHOLD: usize = 2;
const NODE_KEY_STEM: &str = "node";

/// The result of a key ceremony in which one machine plays every part. Two of its three officers authorize a change.
#[derive(Clone, Debug)]
pub struct ClusterDirectory {
    path: PathBuf,
    genesis: Genesis,
}

impl ClusterDirectory {
    /// Creates keys, a genesis that starts today and `node_count` node directories in `path`.
    pub fn create(
        path: &Path,
        node_count: usize,
        catalog: Catalog,
        coordinators: &[NodeIndex],
    ) -> anyhow::Result<Self> {
        let node_counts = MIN_NODE_COUNT..=MAX_NODE_COUNT;
        ensure!(node_counts.contains(&node_count), "the node count is {node_count}; expected {node_counts:?}");
        let path = (fs::create_dir_all(path).and_then(|()| path.canonicalize()))
            .with_context(|| format!("cannot create the directory {}", path.display()))?;
        let indexes = 0..node_count as NodeIndex;
        let generate_public_key = |stem: PathBuf| anyhow::Ok(ProvenKey::new(&generate_key(&stem)?));
        let node_key_stems = indexes.clone().map(|index| get_node_directory(&path, index).join(NODE_KEY_STEM));
        let node_keys: Vec<_> = node_key_stems.map(generate_public_key).collect::<Result<_, _>>()?;
        let officer_keys: Vec<_> = get_officer_key_stems(&path).map(generate_public_key).collect::<Result<_, _>>()?;
        let genesis = Genesis::from_parameters(GenesisParameters {
            start_date: Date::from_unix_seconds(SystemTime::UNIX_EPOCH.elapsed()?.as_secs().try_into()?),
            catalog,
            coordinators: coordinators.to_vec(),
            ..GenesisParameters::from_proven_keys(&node_keys, &officer_keys, OFFICER_THRESHOLD)
        })?;
        let link_key = publish_genesis(&genesis, &path)?;
        for index in indexes {
            // `Cluster::start_medium` sets both addresses.
            let settings = NodeSettings {
                genesis_file: Path::new("..").join(GENESIS_FILE),
                secret_key_file: get_key_paths(NODE_KEY_STEM.as_ref()).0,
                data_dir: "data".into(),
                listen_address: get_loopback_address(0),
                medium_address: Some(get_loopback_address(0).to_string()),
            };
            let directory = get_node_directory(&path, index);
            // The record stays unjoined until its first vote, so that `genesis join` can still deploy an unused key.
            create_founding_marker(&directory.join(&settings.data_dir))?;
            create_node_directory(&directory, index, &link_key, settings)?;
        }
        Ok(Self { path, genesis })
    }

    /// Opens the cluster in `path`. Returns `None` if there is no genesis file.
    pub fn open(path: &Path) -> anyhow::Result<Option<Self>> {
        let genesis_path = path.join(GENESIS_FILE);
        if !genesis_path.exists() {
            return Ok(None);
        }
        let directory = Self { path: path.canonicalize()?, genesis: read_json(&genesis_path)? };
        // The directory holds every node, so a copy of it is a ledger of its own.
        for (index, public_key) in (0..).zip(directory.genesis.committee().public_keys()) {
            adopt_vote_record(&Config::load(&directory.get_node_directory(index).join(NODE_CONFIG_FILE))?, public_key)?;
        }
        Ok(Some(directory))
    }

    /// Returns the directory's absolute path.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Returns the genesis.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// Returns the number of nodes at genesis.
    pub fn node_count(&self) -> usize {
        self.genesis.committee().node_count()
    }

    /// Returns the quorum at genesis.
    pub fn quorum(&self) -> usize {
        self.genesis.committee().quorum()
    }

    /// Returns the path of the genesis file.
    pub fn get_genesis_path(&self) -> PathBuf {
        self.path.join(GENESIS_FILE)
    }

    /// Returns the paths of the officers' secret keys.
    pub fn get_officer_key_paths(&self) -> Vec<PathBuf> {
        get_officer_key_stems(&self.path).map(|stem| get_key_paths(&stem).0).collect()
    }

    /// Returns the directory with the keys, configuration, log and `data` directory of the node at `index`.
    pub fn get_node_directory(&self, index: NodeIndex) -> PathBuf {
        get_node_directory(&self.path, index)
    }
}

fn get_node_directory(path: &Path, index: NodeIndex) -> PathBuf {
    path.join(format!("node-{index}"))
}

fn get_officer_key_stems(path: &Path) -> impl Iterator<Item = PathBuf> {
    (0..OFFICER_COUNT).map(|index| path.join(format!("officers/officer-{index}")))
}

#[cfg(test)]
mod tests {
    use slotledger_node::record_join;

    use super::*;

    #[test]
    fn key_that_has_never_voted_founds_the_ledger_after_its_first_join() {
        let temporary_directory = tempfile::tempdir().unwrap();
        let directory = ClusterDirectory::create(temporary_directory.path(), 4, Catalog::create_sample(), &[]).unwrap();
        let config = Config::load(&directory.get_node_directory(0).join(NODE_CONFIG_FILE)).unwrap();
        let public_key = &directory.genesis.committee().public_keys()[0];
        for is_founder in [true, false] {
            fs::remove_dir_all(&config.data_dir).unwrap();
            assert_eq!(record_join(&config, public_key, directory.genesis.chain_id()).unwrap(), is_founder);
        }
    }
}
