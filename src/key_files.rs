//! Pairs each key file with the name of its depot or officer, so that the order of a shell's glob decides nothing.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use slotledger_ceremony::read_public_key;
use slotledger_ledger::{Depot, ProvenKey};

/// The manual's `keygen` commands give every key file one of these names.
const ANONYMOUS_STEMS: [&str; 2] = ["node", "officer"];

/// One argument that names a key: `FILE` or `NAME=FILE`.
struct KeyFile {
    name: Option<String>,
    path: PathBuf,
}

impl KeyFile {
    fn parse(argument: &Path) -> Self {
        match argument.to_str().and_then(|text| text.split_once('=')).filter(|_| !argument.exists()) {
            Some((name, path)) => Self { name: Some(name.trim().to_owned()), path: path.into() },
            None => Self { name: None, path: argument.into() },
        }
    }

    /// Returns the texts that may name the depot: the stated name, or else the file's stem and its directory's name.
    fn list_labels(&self) -> Vec<String> {
        let path_parts = [self.path.file_stem(), self.path.parent().and_then(Path::file_name)];
        let path_labels = || path_parts.iter().flatten().map(|part| part.to_string_lossy().into_owned()).collect();
        self.name.clone().map_or_else(path_labels, |name| vec![name])
    }

    /// Returns the index of the one depot that a label names.
    fn find_depot(&self, depots: &[Depot]) -> Option<usize> {
        self.list_labels().iter().find_map(|label| {
            let exact_index = depots.iter().position(|depot| depot.name == *label);
            let is_similar = |&index: &usize| simplify_name(&depots[index].name) == simplify_name(label);
            let similar_indexes = Vec::from_iter((0..depots.len()).filter(is_similar));
            exact_index.or((similar_indexes.len() == 1).then(|| similar_indexes[0]))
        })
    }

    fn has_number(&self, number: usize) -> bool {
        let parse_number = |label: &String| label.trim_start_matches(|it: char| !it.is_ascii_digit()).parse().ok();
        self.name.is_none() && self.list_labels().iter().any(|label| parse_number(label) == Some(number))
    }
}

/// A file's name may lack the capitals, spaces and punctuation of a depot's.
fn simplify_name(name: &str) -> String {
    name.chars().filter(|character| character.is_alphanumeric()).flat_map(char::to_lowercase).collect()
}

/// Returns the key files by depot index. If the catalog has no `depots`, they get the names that `arguments` state.
pub fn pair_depot_keys(arguments: &[PathBuf], depots: &mut Vec<Depot>) -> anyhow::Result<Vec<PathBuf>> {
    let keys = Vec::from_iter(arguments.iter().map(|argument| KeyFile::parse(argument)));
    let is_numbered = |first_number| (first_number..).zip(&keys).all(|(number, key)| key.has_number(number));
    let has_named_key = keys.iter().any(|key| key.find_depot(depots).is_some());
    if depots.is_empty() && keys.iter().any(|key| key.name.is_some()) {
        depots.extend(keys.iter().map(|key| Depot { name: key.name.clone().unwrap_or_default() }));
    } else if !depots.is_empty() && (has_named_key || !is_numbered(0) && !is_numbered(1)) {
        return order_by_name(keys, depots);
    }
    Ok(keys.into_iter().map(|key| key.path).collect())
}

/// Returns the keys in `arguments` and their holders' names: the stated one, or else the file's stem or its directory's
/// name if no other file has that. There are no names if no holder has one.
pub fn read_named_keys(arguments: &[PathBuf]) -> anyhow::Result<(Vec<ProvenKey>, Vec<String>)> {
    let files = Vec::from_iter(arguments.iter().map(|argument| KeyFile::parse(argument)));
    let keys = files.iter().map(|file| read_public_key(&file.path)).collect::<Result<_, _>>()?;
    let labels = Vec::from_iter(files.iter().flat_map(KeyFile::list_labels).map(|label| label.to_lowercase()));
    let is_name = |label: &String| {
        !ANONYMOUS_STEMS.contains(&&**label)
            && !label.bytes().all(|byte| byte.is_ascii_digit())
            && labels.iter().filter(|&other| *other == label.to_lowercase()).count() == 1
    };
    let get_name = |file: &KeyFile| file.name.clone().or_else(|| file.list_labels().into_iter().find(is_name));
    let names = Vec::from_iter(files.iter().map(get_name));
    let has_names = names.iter().any(Option::is_some);
    Ok((keys, names.into_iter().filter(|_| has_names).map(Option::unwrap_or_default).collect()))
}

fn order_by_name(keys: Vec<KeyFile>, depots: &[Depot]) -> anyhow::Result<Vec<PathBuf>> {
    let mut paths: Vec<Option<PathBuf>> = vec![None; depots.len()];
    for key in keys {
        let file = key.path.display();
        let index = key.find_depot(depots).with_context(|| match &key.name {
            Some(name) => format!("the catalog has no depot {name:?}, which --depots names for {file}"),
            None => format!("{file} is not named after a depot of the catalog; rename it, or pass NAME={file}"),
        })?;
        if let Some(other_path) = &paths[index] {
            anyhow::bail!("{} and {file} are both keys of depot {:?}", other_path.display(), depots[index].name);
        }
        paths[index] = Some(key.path);
    }
    let missing_names = Vec::from_iter(depots.iter().zip(&paths).filter(|it| it.1.is_none()).map(|it| &it.0.name));
    ensure!(missing_names.is_empty(), "--depots has no key for these depots of the catalog: {missing_names:?}");
    Ok(paths.into_iter().flatten().collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns `NAME:FILE` for each depot in the order of the indexes.
    fn pair_keys(names: &[&str], arguments: &[&str]) -> Result<String, String> {
        let mut depots = Vec::from_iter(names.iter().map(|&name| Depot { name: name.to_owned() }));
        let paths = pair_depot_keys(&Vec::from_iter(arguments.iter().map(PathBuf::from)), &mut depots);
        let pairs = depots.iter().zip(paths.map_err(|error| error.to_string())?);
        Ok(Vec::from_iter(pairs.map(|(depot, path)| format!("{}:{}", depot.name, path.display()))).join(" "))
    }

    #[test]
    fn each_key_gets_the_depot_that_it_names_in_any_order() {
        for (arguments, expected) in [
            (["d/Ford.pub", "d/mill-road.pub"], "Mill Road:d/mill-road.pub Ford:d/Ford.pub"),
            (["FORD/node.pub", "MillRoad/node.pub"], "Mill Road:MillRoad/node.pub Ford:FORD/node.pub"),
            (["Ford=0.pub", "Mill Road=Ford.pub"], "Mill Road:Ford.pub Ford:0.pub"),
            (["node-0/node.pub", "node-1/node.pub"], "Mill Road:node-0/node.pub Ford:node-1/node.pub"),
        ] {
            assert_eq!(pair_keys(&["Mill Road", "Ford"], &arguments).as_deref(), Ok(expected));
        }
        assert_eq!(pair_keys(&[], &["Ford=b.pub", "Mill=a.pub"]).as_deref(), Ok("Ford:b.pub Mill:a.pub"));
    }

    #[test]
    fn key_that_names_no_single_depot_is_refused() {
        for (arguments, expected) in [
            (&["a.pub", "b.pub"][..], "a.pub is not named after a depot"),
            (&["node-1.pub", "node-10.pub"], "node-1.pub is not named after a depot"),
            (&["Ford.pub", "Mill=b.pub"], "the catalog has no depot \"Mill\""),
            (&["Ford.pub", "ford/node.pub"], "are both keys of depot \"Ford\""),
            (&["Ford.pub"], "no key for these depots of the catalog: [\"Mill Road\"]"),
        ] {
            let error = pair_keys(&["Mill Road", "Ford"], arguments).unwrap_err();
            assert!(error.contains(expected), "{error}");
        }
    }
}
