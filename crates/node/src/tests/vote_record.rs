//! The vote record beside the secret key, and the founding marker.

use std::path::Path;
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{fs, io};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slotledger_crypto::Digest;
use slotledger_replica::WriteBatch;

use super::faulty_disk::{Fault, FaultyDisk, Operation};
use super::fixture::{Depot, create_key};
use super::storage::open_storage;
use crate::file_id::{
    EXFAT_TYPE, FAT_TYPE, FileId, FileSystem, OVERLAY_TYPE, TMPFS_TYPE, find_upper_directory, is_memory_device,
};
use crate::vote_record::VoteFiles;
use crate::{Config, adopt_vote_record, create_vote_record, move_founding_marker, record_join};

const CHAIN_ID: Digest = [1; 32];

/// Returns the record, and whether the data directory has the marker.
fn read_files(config: &Config, chain_id: Digest) -> (Option<Vec<u8>>, bool) {
    let (files, record) = VoteFiles::open(config, &create_key(1).public_key(), chain_id).unwrap();
    (record, files.has_founding_marker())
}

fn is_record_copy(config: &Config) -> bool {
    VoteFiles::open(config, &create_key(1).public_key(), CHAIN_ID).unwrap().0.is_record_copy()
}

fn write_vote(config: &Config, vote: u8) {
    let batch = WriteBatch { voting_state: Some(Vec::new()), vote_record: Some(vec![vote]), ..WriteBatch::default() };
    VoteFiles::open(config, &create_key(1).public_key(), CHAIN_ID).unwrap().0.write_batch(&batch).unwrap();
}

fn join_ledger(config: &Config, chain_id: Digest) {
    record_join(config, &create_key(1).public_key(), chain_id).unwrap();
}

fn create_joined_depot() -> Depot {
    let depot = Depot::new();
    create_vote_record(&depot.config.secret_key_file, &create_key(1).public_key()).unwrap();
    join_ledger(&depot.config, CHAIN_ID);
    depot
}

#[test]
fn only_the_first_join_of_a_key_creates_the_marker() {
    let Depot { config, directory: _directory, .. } = create_joined_depot();
    assert_eq!(read_files(&config, CHAIN_ID), (Some(Vec::new()), true));
    write_vote(&config, 7);
    join_ledger(&config, CHAIN_ID);
    assert_eq!(read_files(&config, CHAIN_ID), (Some(vec![7]), false));

    join_ledger(&config, [2; 32]);
    assert_eq!(read_files(&config, [2; 32]), (Some(Vec::new()), true));
    fs::remove_dir_all(&config.data_dir).unwrap();
    join_ledger(&config, CHAIN_ID);
    assert_eq!(read_files(&config, CHAIN_ID), (None, false));
}

#[test]
fn a_key_without_its_own_record_gets_no_marker() {
    let Depot { config, directory: _directory, .. } = Depot::new();
    join_ledger(&config, CHAIN_ID);
    assert_eq!(read_files(&config, CHAIN_ID), (None, false));
    create_vote_record(&config.secret_key_file, &create_key(2).public_key()).unwrap();
    join_ledger(&config, CHAIN_ID);
    assert_eq!(read_files(&config, CHAIN_ID), (None, false));
}

#[test]
fn a_backup_from_before_the_first_join_gets_no_marker() {
    let Depot { config, directory: _directory, .. } = Depot::new();
    let path = config.secret_key_file.with_extension("votes");
    create_vote_record(&config.secret_key_file, &create_key(1).public_key()).unwrap();
    // The open file keeps its inode number in use, as the time between two installations changes the creation time.
    let (_original, backup) = (fs::File::open(&path).unwrap(), fs::read(&path).unwrap());
    join_ledger(&config, CHAIN_ID);
    fs::remove_dir_all(&config.data_dir).unwrap();
    for is_overwritten in [true, false] {
        if !is_overwritten {
            fs::remove_file(&path).unwrap();
        }
        fs::write(&path, &backup).unwrap();
        join_ledger(&config, CHAIN_ID);
        assert!(!read_files(&config, CHAIN_ID).1, "is_overwritten: {is_overwritten}");
    }
}

#[test]
fn a_hard_link_from_before_the_first_join_gets_no_marker() {
    let Depot { config, directory, .. } = Depot::new();
    let (path, backup_path) = (config.secret_key_file.with_extension("votes"), directory.path().join("backup"));
    create_vote_record(&config.secret_key_file, &create_key(1).public_key()).unwrap();
    fs::hard_link(&path, &backup_path).unwrap();
    join_ledger(&config, CHAIN_ID);
    assert!(!is_record_copy(&config) && read_files(&config, CHAIN_ID).1);
    fs::remove_dir_all(&config.data_dir).unwrap();
    fs::rename(&backup_path, &path).unwrap();
    join_ledger(&config, CHAIN_ID);
    assert!(!read_files(&config, CHAIN_ID).1);
}

#[test]
fn record_that_was_moved_aside_while_the_key_voted_returns_as_a_copy() {
    for is_moved_while_running in [false, true] {
        let Depot { config, directory, .. } = create_joined_depot();
        let (path, other_path) = (config.secret_key_file.with_extension("votes"), directory.path().join("aside"));
        write_vote(&config, 7);
        let open_files = || VoteFiles::open(&config, &create_key(1).public_key(), CHAIN_ID).unwrap().0;
        let running_files = is_moved_while_running.then(open_files);
        fs::rename(&path, &other_path).unwrap();
        let batch = WriteBatch { vote_record: Some(vec![8]), ..WriteBatch::default() };
        running_files.unwrap_or_else(open_files).write_batch(&batch).unwrap();
        assert!(!is_record_copy(&config));
        fs::rename(&other_path, &path).unwrap();
        assert!(is_record_copy(&config), "is_moved_while_running: {is_moved_while_running}");
        write_vote(&config, 9);
        assert_eq!((is_record_copy(&config), read_files(&config, CHAIN_ID).0), (false, Some(vec![9])));
    }
}

#[test]
fn block_device_is_in_memory_if_it_or_a_device_below_it_is() {
    let directory = tempfile::tempdir().unwrap();
    let create_path = |path: &str| directory.path().join(path);
    for path in ["zram0", "ram1/ram1p1", "mmcblk0/mmcblk0p2", "dm-0/slaves", "dm-1/slaves", "loop0/loop", "loop1/loop"]
    {
        fs::create_dir_all(create_path(path)).unwrap();
    }
    std::os::unix::fs::symlink("../../zram0", create_path("dm-0/slaves/zram0")).unwrap();
    std::os::unix::fs::symlink("../../mmcblk0/mmcblk0p2", create_path("dm-1/slaves/mmcblk0p2")).unwrap();
    fs::write(create_path("loop0/loop/backing_file"), "/dev/shm/key.img\n").unwrap();
    fs::write(create_path("loop1/loop/backing_file"), "/proc/key.img\n").unwrap();
    for (path, is_expected) in [
        ("zram0", true),
        ("ram1/ram1p1", true),
        ("dm-0", true),
        ("loop0", true),
        ("mmcblk0/mmcblk0p2", false),
        ("dm-1", false),
        ("loop1", false),
        ("missing", false),
    ] {
        assert_eq!(is_memory_device(&create_path(path)), is_expected, "{path}");
    }
}

#[test]
fn upper_directory_of_an_overlay_is_found_by_its_device() {
    let mounts = r"32 2 254:0 / / rw,relatime - ext4 /dev/vda rw
40 32 0:51 / /etc/slotledger rw shared:7 - overlay overlay rw,lowerdir=/ro,upperdir=/mnt/zram\0400/upper,workdir=/mnt/work
41 32 0:5 / /srv rw - overlay overlay rw,lowerdir=keys,upperdir=layers/upper,workdir=layers/work";
    let find_directory = |major, minor| find_upper_directory(mounts, rustix::fs::makedev(major, minor));
    assert_eq!(find_directory(0, 51), Some("/mnt/zram 0/upper".into()));
    assert_eq!([find_directory(254, 0), find_directory(0, 5), find_directory(0, 6)], [None, None, None]);
}

#[test]
fn every_backup_from_before_a_start_is_restored_as_a_copy() {
    type Transfer = fn(&Path, &Path) -> io::Result<()>;
    let [copy_file, link_file, move_file]: [Transfer; 3] =
        [|from, to| fs::copy(from, to).map(drop), |from, to| fs::hard_link(from, to), |from, to| fs::rename(from, to)];
    let methods = [(copy_file, copy_file), (copy_file, move_file), (link_file, copy_file), (link_file, move_file)];
    for (index, (back_up, restore)) in methods.into_iter().enumerate() {
        for vote_count in 0..3 {
            let Depot { config, directory, .. } = create_joined_depot();
            let (path, backup_path) = (config.secret_key_file.with_extension("votes"), directory.path().join("backup"));
            (0..vote_count).for_each(|vote| write_vote(&config, vote));
            // The open file keeps its inode number in use, as the time until a restore changes the creation time.
            let _original = fs::File::open(&path).unwrap();
            back_up(&path, &backup_path).unwrap();
            write_vote(&config, 9);
            assert!(!is_record_copy(&config));
            restore(&backup_path, &path).unwrap();
            assert!(is_record_copy(&config) && is_record_copy(&config), "method {index}, {vote_count} votes");
            write_vote(&config, 10);
            assert!(!is_record_copy(&config));
        }
    }
}

#[test]
fn only_the_first_start_after_the_upgrade_creates_a_missing_record() {
    for (version, expected_record) in [(1, Some(Vec::new())), (3, Some(Vec::new())), (4, None)] {
        let depot = Depot::new();
        let batch = WriteBatch { voting_state: Some(vec![version]), ..WriteBatch::default() };
        open_storage(&depot).unwrap().writer.write_batch(&batch).unwrap();
        let chain_id = depot.genesis.chain_id();
        drop(crate::Server::open(depot.config.clone()).unwrap());
        assert_eq!(read_files(&depot.config, chain_id).0, expected_record, "version {version}");
        assert!(!is_record_copy(&depot.config));
        join_ledger(&depot.config, chain_id);
        assert!(!read_files(&depot.config, chain_id).1, "version {version}");
    }
}

#[test]
fn an_adopted_copy_keeps_its_vote() {
    let Depot { config, directory, .. } = create_joined_depot();
    let (path, copy_path) = (config.secret_key_file.with_extension("votes"), directory.path().join("copy"));
    write_vote(&config, 7);
    fs::copy(&path, &copy_path).and_then(|_| fs::rename(&copy_path, &path)).unwrap();
    assert!(is_record_copy(&config));
    adopt_vote_record(&config, &create_key(1).public_key()).unwrap();
    assert!(!is_record_copy(&config));
    assert_eq!(read_files(&config, CHAIN_ID).0, Some(vec![7]));
}

#[test]
fn an_interrupted_join_can_be_repeated_and_founds_the_ledger_once() {
    for is_repeated in [true, false] {
        let Depot { config, directory: _directory, .. } = Depot::new();
        let path = config.secret_key_file.with_extension("votes");
        create_vote_record(&config.secret_key_file, &create_key(1).public_key()).unwrap();
        let (_original, backup) = (fs::File::open(&path).unwrap(), fs::read(&path).unwrap());
        // The join has created the marker, and not yet replaced the record.
        fs::create_dir_all(&config.data_dir).unwrap();
        fs::write(config.data_dir.join("founding.marker"), "").unwrap();
        if is_repeated {
            join_ledger(&config, CHAIN_ID);
        }
        assert!(!is_record_copy(&config));
        assert_eq!(read_files(&config, CHAIN_ID), (Some(Vec::new()), true));
        write_vote(&config, 7);
        fs::write(&path, backup).unwrap();
        join_ledger(&config, CHAIN_ID);
        assert!(!read_files(&config, CHAIN_ID).1, "is_repeated: {is_repeated}");
    }
}

#[test]
fn the_marker_follows_a_changed_data_directory() {
    let Depot { config, directory, .. } = create_joined_depot();
    move_founding_marker(&config.data_dir, &config.data_dir.join(".")).unwrap();
    let new_config = Config { data_dir: directory.path().join("other/data"), ..config.clone() };
    move_founding_marker(&config.data_dir, &new_config.data_dir).unwrap();
    assert_eq!([&config, &new_config].map(|config| read_files(config, CHAIN_ID).1), [false, true]);
}

#[test]
fn a_torn_write_leaves_the_previous_record() {
    let Depot { config, directory: _directory, .. } = create_joined_depot();
    let path = config.secret_key_file.with_extension("votes");
    for vote in 1..4 {
        write_vote(&config, vote);
        let mut files = VoteFiles::open(&config, &create_key(1).public_key(), CHAIN_ID).unwrap().0;
        let mut previous_bytes = fs::read(&path).unwrap();
        files.write_batch(&WriteBatch { vote_record: Some(vec![99]), ..WriteBatch::default() }).unwrap();
        let mut bytes = fs::read(&path).unwrap();
        previous_bytes.resize(bytes.len(), 0);
        let index = (0..bytes.len()).rfind(|&index| bytes[index] != previous_bytes[index]).unwrap();
        bytes[index] = previous_bytes[index];
        fs::write(&path, bytes).unwrap();
        assert_eq!(read_files(&config, CHAIN_ID).0, Some(vec![vote]));
    }
}

#[test]
fn faults_in_a_row_lose_no_vote_that_a_process_has_written_or_read() {
    let Depot { config, directory, .. } = Depot::new();
    let (key_directory, public_key) = (directory.path().join("keys"), create_key(1).public_key());
    let config = Config { secret_key_file: key_directory.join("node.key"), ..config };
    let mut repeated_fault_count = 0;
    for seed in 0..200 {
        let generator = &mut ChaCha8Rng::seed_from_u64(seed);
        let _ = fs::remove_dir_all(&key_directory);
        let mut disk = FaultyDisk::new(&key_directory);
        disk.run_with_disk(None, || create_vote_record(&config.secret_key_file, &public_key)).unwrap();
        // The model's power cut makes a copy of each file.
        let (mut confirmed_vote, mut may_be_copy, mut has_failed) = (0, false, false);
        for _ in 0..10 {
            let operation = *[Operation::Sync, Operation::Sync, Operation::Write].choose(generator).unwrap();
            let errno = *[None, Some(libc::EIO)].choose(generator).unwrap();
            let fault = Fault { operation, skip_count: generator.random_range(0..7), errno };
            let vote_count = generator.random_range(0..4);
            let result = disk.run_with_disk(Some(fault), || {
                let (mut files, record) = VoteFiles::open(&config, &public_key, CHAIN_ID)?;
                let vote = record.unwrap().first().copied().unwrap_or(0);
                assert!(vote >= confirmed_vote, "seed {seed}: vote {vote}, expected {confirmed_vote}");
                assert!(may_be_copy || !files.is_record_copy(), "seed {seed}");
                confirmed_vote = vote;
                (vote + 1..=vote + vote_count).try_for_each(|vote| {
                    let batch = WriteBatch { vote_record: Some(vec![vote]), ..WriteBatch::default() };
                    files.write_batch(&batch).map(|()| (confirmed_vote, may_be_copy) = (vote, false))?;
                    files.run_due_replacement(Instant::now())
                })
            });
            assert_eq!(result.is_err(), disk.has_failed, "seed {seed}: {result:?}");
            repeated_fault_count += u32::from(std::mem::replace(&mut has_failed, disk.has_failed) && has_failed);
            match generator.random_range(0..4) {
                0 => {
                    disk.cut_power(generator);
                    may_be_copy = true;
                }
                1 => disk.evict_cache(),
                _ => {}
            }
        }
    }
    assert!(repeated_fault_count > 200, "repeated_fault_count is {repeated_fault_count}");
}

fn create_file_id(inode: u64, creation_time_s: Option<u64>, generation: Option<u32>) -> FileId {
    FileId { inode, creation_time: creation_time_s.map(|time_s| UNIX_EPOCH + Duration::from_secs(time_s)), generation }
}

#[test]
fn a_reused_inode_number_does_not_identify_a_file() {
    let original = create_file_id(12, Some(5), Some(7));
    for (other, expected) in [
        (original, true),
        (create_file_id(12, None, Some(7)), true),
        (create_file_id(12, Some(5), None), true),
        (create_file_id(12, None, None), false),
        (create_file_id(12, None, Some(8)), false),
        (create_file_id(12, Some(5), Some(8)), false),
        (create_file_id(12, Some(6), Some(7)), false),
        (create_file_id(13, Some(5), Some(7)), false),
    ] {
        assert_eq!(original.is_same_file(&other), expected, "{other:?}");
    }
    assert!(!create_file_id(12, None, None).is_same_file(&create_file_id(12, None, None)));
}

#[test]
fn a_file_system_that_cannot_identify_the_record_after_a_power_cut_is_named() {
    const EXT4_TYPE: u32 = 0xef53;
    let (timed_id, bare_id) = (create_file_id(12, Some(5), None), create_file_id(12, None, None));
    for (file_id, record_type, data_type, expected_word) in [
        (create_file_id(12, None, Some(7)), EXT4_TYPE, EXT4_TYPE, None),
        (timed_id, EXT4_TYPE, TMPFS_TYPE, None),
        (timed_id, TMPFS_TYPE, TMPFS_TYPE, None),
        (timed_id, TMPFS_TYPE, EXT4_TYPE, Some("tmpfs")),
        (timed_id, OVERLAY_TYPE, EXT4_TYPE, Some("overlay")),
        (timed_id, OVERLAY_TYPE, OVERLAY_TYPE, None),
        (timed_id, FAT_TYPE, EXT4_TYPE, Some("FAT")),
        (timed_id, EXFAT_TYPE, EXFAT_TYPE, Some("exFAT")),
        (bare_id, EXT4_TYPE, EXT4_TYPE, Some("creation time")),
    ] {
        let describe = |kind: u32| FileSystem {
            kind,
            device: kind.into(),
            is_in_memory: [TMPFS_TYPE, OVERLAY_TYPE].contains(&kind),
        };
        let defect = file_id.find_defect(describe(record_type), describe(data_type));
        let is_expected = expected_word.map_or(defect.is_none(), |word| defect.is_some_and(|text| text.contains(word)));
        assert!(is_expected, "{file_id:?} on {record_type:x}, data on {data_type:x}: {defect:?}");
    }
}

/// An idle storage thread looks every 5 s, so a move that is due after 55 s keeps the documented minute.
#[test]
fn record_moves_within_55_s_of_the_last_move_but_not_after_each_vote() {
    let Depot { config, directory: _directory, .. } = create_joined_depot();
    let (mut files, start) =
        (VoteFiles::open(&config, &create_key(1).public_key(), CHAIN_ID).unwrap().0, Instant::now());
    let read_file_id =
        || FileId::read(&fs::File::open(config.secret_key_file.with_extension("votes")).unwrap()).unwrap();
    let moves = [0, 45, 55, 100, 110].map(|time_s| {
        let file_id = read_file_id();
        files.write_batch(&WriteBatch { vote_record: Some(vec![7]), ..WriteBatch::default() }).unwrap();
        files.run_due_replacement(start + Duration::from_secs(time_s)).unwrap();
        !read_file_id().is_same_file(&file_id)
    });
    assert_eq!(moves, [true, false, true, false, true]);
}

#[test]
fn a_full_disk_does_not_stop_a_node_that_moves_its_record() {
    let Depot { config, directory, .. } = Depot::new();
    let config = Config { secret_key_file: directory.path().join("keys/node.key"), ..config };
    let (mut disk, public_key) = (FaultyDisk::new(&directory.path().join("keys")), create_key(1).public_key());
    let mut files = VoteFiles::open(&config, &public_key, CHAIN_ID).unwrap().0;
    files.write_batch(&WriteBatch { vote_record: Some(vec![7]), ..WriteBatch::default() }).unwrap();
    let fault = Fault { operation: Operation::Write, skip_count: 0, errno: Some(libc::ENOSPC) };
    disk.run_with_disk(Some(fault), || files.replace_record_file(Instant::now())).unwrap();
    assert!(disk.has_failed && !is_record_copy(&config));
    assert_eq!(read_files(&config, CHAIN_ID).0, Some(vec![7]));
}

#[test]
fn a_disk_that_stays_full_stops_the_node_before_a_backup_is_trusted_for_over_a_minute() {
    let Depot { config, directory, .. } = Depot::new();
    let config = Config { secret_key_file: directory.path().join("keys/node.key"), ..config };
    let (mut disk, public_key) = (FaultyDisk::new(&directory.path().join("keys")), create_key(1).public_key());
    let (mut files, start) = (VoteFiles::open(&config, &public_key, CHAIN_ID).unwrap().0, Instant::now());
    let fault = Fault { operation: Operation::Write, skip_count: 0, errno: Some(libc::ENOSPC) };
    let mut move_after_vote = |fault, time: Instant| {
        files.write_batch(&WriteBatch { vote_record: Some(vec![7]), ..WriteBatch::default() }).unwrap();
        disk.run_with_disk(fault, || files.replace_record_file(time))
    };
    move_after_vote(Some(fault), start + Duration::from_secs(50)).unwrap();
    let late_time = Instant::now() + Duration::from_secs(56);
    let message = move_after_vote(Some(fault), late_time).unwrap_err().to_string();
    assert!(message.contains("node.votes") && message.contains("free space"), "{message}");
    move_after_vote(None, late_time).unwrap();
    assert_eq!((is_record_copy(&config), read_files(&config, CHAIN_ID).0), (false, Some(vec![7])));
}

#[test]
fn an_unwritable_record_names_the_remedy() {
    let depot = Depot::new();
    fs::create_dir(depot.config.secret_key_file.with_extension("votes")).unwrap();
    let message = crate::Server::open(depot.config.clone()).err().unwrap().to_string();
    assert!(message.contains("secret.votes") && message.contains("ReadWritePaths"), "{message}");
    assert!(!depot.config.data_dir.exists(), "the database was opened, and may have been migrated");
}
