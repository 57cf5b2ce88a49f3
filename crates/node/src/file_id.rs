//! Tells a file from its copies, for the vote record (rule R3).

use std::ffi::c_long;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use rustix::fs::{major, minor};
use serde::{Deserialize, Serialize};

/// The values of `statfs.f_type`.
pub(crate) const FAT_TYPE: u32 = 0x4d44;
pub(crate) const EXFAT_TYPE: u32 = 0x2011_bab0;
pub(crate) const TMPFS_TYPE: u32 = 0x0102_1994;
pub(crate) const OVERLAY_TYPE: u32 = 0x794c_7630;
const BTRFS_TYPE: u32 = 0x9123_683e;
const RAMFS_TYPE: u32 = 0x8584_58f6;

/// What no copy of a file has. The inode number alone does not suffice, since file systems reuse it. The default is the id
/// of no file.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FileId {
    pub inode: u64,
    pub creation_time: Option<SystemTime>,
    /// Changes with each reuse of the inode. ext3, ext4 with 128-byte inodes and XFS version 4 have no `creation_time`.
    pub generation: Option<u32>,
}

impl FileId {
    pub fn read(file: &File) -> io::Result<Self> {
        let (metadata, mut generation): (_, c_long) = (file.metadata()?, 0);
        // SAFETY: the descriptor is open, and the request writes at most one `c_long`.
        let has_generation =
            unsafe { libc::ioctl(file.as_raw_fd(), libc::FS_IOC_GETVERSION, &raw mut generation) } == 0;
        Ok(Self {
            inode: metadata.ino(),
            creation_time: metadata.created().ok().filter(|time| *time > SystemTime::UNIX_EPOCH),
            generation: has_generation.then_some(generation as u32),
        })
    }

    /// Compares the fields that both ids have, because another kernel or build may report other ones.
    pub fn is_same_file(&self, other: &Self) -> bool {
        let results = [
            self.creation_time.zip(other.creation_time).map(|(left, right)| left == right),
            self.generation.zip(other.generation).map(|(left, right)| left == right),
        ];
        self.inode == other.inode && results.contains(&Some(true)) && !results.contains(&Some(false))
    }

    /// Returns why this file, on `record`, could not be recognized after a power cut that leaves a data directory on `data`
    /// intact.
    pub fn find_defect(&self, record: FileSystem, data: FileSystem) -> Option<&'static str> {
        let is_lost_alone = record.is_in_memory && !data.is_in_memory && record.device != data.device;
        match record.kind {
            FAT_TYPE | EXFAT_TYPE => Some("is FAT or exFAT, which gives each file another inode number at each mount"),
            OVERLAY_TYPE if is_lost_alone => {
                Some("is an overlay that keeps its changes in memory, and so loses them in a power cut")
            }
            _ if is_lost_alone => Some("is a tmpfs, a ramfs or on a RAM device, which loses the file in a power cut"),
            _ if !self.is_same_file(self) => Some("reports neither a creation time nor an inode generation"),
            _ => None,
        }
    }
}

/// The file system of a directory.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct FileSystem {
    /// The value of `statfs.f_type`.
    pub kind: u32,
    pub device: u64,
    /// Whether it is known to lose its files in a power cut.
    pub is_in_memory: bool,
}

impl FileSystem {
    /// Examines `directory`. Only a `file` in it that is open for writing shows where an overlay keeps its changes.
    pub fn read(directory: &Path, file: Option<&File>) -> io::Result<Self> {
        let kind = rustix::fs::statfs(directory)?.f_type as u32;
        let device = directory.metadata()?.dev();
        let is_in_memory = match kind {
            OVERLAY_TYPE => file.is_some_and(|file| !has_disk_extents(file) || is_upper_layer_in_memory(device)),
            BTRFS_TYPE => read_btrfs_uuid(directory)
                .is_some_and(|uuid| has_memory_device(&Path::new("/sys/fs/btrfs").join(uuid).join("devices"))),
            TMPFS_TYPE | RAMFS_TYPE => true,
            _ => is_memory_device(Path::new(&format!("/sys/dev/block/{}:{}", major(device), minor(device)))),
        };
        Ok(Self { kind, device, is_in_memory })
    }
}

/// Returns whether the block device with the sysfs directory `path` is known to keep its data in memory: it is zram or a RAM
/// disk, is mapped onto one, or is a loop device whose file is in memory.
pub(crate) fn is_memory_device(path: &Path) -> bool {
    let Ok(path) = path.canonicalize() else { return false };
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let is_file_in_memory = |file_path: String| {
        FileSystem::read(&Path::new(file_path.trim_end()).with_file_name(""), None).is_ok_and(|it| it.is_in_memory)
    };
    name.starts_with("zram")
        || name.starts_with("ram")
        || has_memory_device(&path.join("slaves"))
        || fs::read_to_string(path.join("loop/backing_file")).is_ok_and(is_file_in_memory)
}

/// Returns whether one of the block devices that the sysfs directory `path` lists is known to keep its data in memory.
fn has_memory_device(path: &Path) -> bool {
    fs::read_dir(path).into_iter().flatten().flatten().any(|device| is_memory_device(&device.path()))
}

/// Returns the name in sysfs of the Btrfs file system of `directory`. Its `st_dev` names no block device.
fn read_btrfs_uuid(directory: &Path) -> Option<String> {
    // `struct btrfs_ioctl_fs_info_args`, whose `fsid` follows two 64-bit fields.
    let (file, mut reply) = (File::open(directory).ok()?, [0_u8; 1024]);
    // SAFETY: the descriptor is open, and `BTRFS_IOC_FS_INFO` writes only these 1,024 bytes.
    let result = unsafe { libc::ioctl(file.as_raw_fd(), libc::_IOR::<[u8; 1024]>(0x94, 31), &raw mut reply) };
    (result == 0).then(|| [16..20, 20..22, 22..24, 24..26, 26..32].map(|range| hex::encode(&reply[range])).join("-"))
}

/// Returns whether the upper directory of the overlay `device` is visible, and known to be in memory.
fn is_upper_layer_in_memory(device: u64) -> bool {
    let mounts = fs::read("/proc/self/mountinfo").unwrap_or_default();
    let directory = find_upper_directory(&String::from_utf8_lossy(&mounts), device);
    directory.is_some_and(|path| FileSystem::read(&path, None).is_ok_and(|it| it.is_in_memory))
}

/// Returns the `upperdir` of `device` in `mounts`, the content of `/proc/self/mountinfo`, if it is an absolute path.
pub(crate) fn find_upper_directory(mounts: &str, device: u64) -> Option<PathBuf> {
    let device_name = format!("{}:{}", major(device), minor(device));
    let options = mounts.lines().find(|line| line.split(' ').nth(2) == Some(&device_name))?.rsplit(' ').next()?;
    let path = options.split(',').find_map(|option| option.strip_prefix("upperdir="))?;
    path.starts_with('/').then(|| path.replace(r"\040", " ").into())
}

/// Returns whether `file` supports `FS_IOC_FIEMAP`. An overlay passes that request to its upper layer, whose type it hides.
fn has_disk_extents(file: &File) -> bool {
    // `struct fiemap`, with `fm_length` = 1 and room for no extent.
    let mut request: [u64; 4] = [0, 1, 0, 0];
    // SAFETY: the descriptor is open, and with `fm_extent_count` = 0 the request writes only these 32 bytes.
    let result = unsafe { libc::ioctl(file.as_raw_fd(), libc::_IOWR::<[u64; 4]>(b'f'.into(), 11), &raw mut request) };
    result == 0 || io::Error::last_os_error().raw_os_error() != Some(libc::EOPNOTSUPP)
}
