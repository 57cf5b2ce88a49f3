//! A disk that fails, tears and drops the file operations of one thread.
//!
//! The functions at the end replace the C library's in this test program, for SQLite and for `std` alike. They pass
//! through on every thread that is not inside [`FaultyDisk::run_with_disk`].

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsString, c_char, c_int, c_long, c_void};
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IndexedRandom;

const PAGE_BYTES: usize = 4096;
const SECTOR_BYTES: usize = 512;

/// No sync of a file below these directories returns, on any thread.
static BLOCKED_DIRECTORIES: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

/// Blocks the syncs below `directory` while `task` runs.
pub fn run_with_blocked_syncs(directory: &Path, task: impl FnOnce()) {
    let directory = directory.canonicalize().unwrap();
    BLOCKED_DIRECTORIES.lock().push(directory.clone());
    let result = catch_unwind(AssertUnwindSafe(task));
    BLOCKED_DIRECTORIES.lock().retain(|other| *other != directory);
    result.unwrap_or_else(|panic| resume_unwind(panic));
}

fn is_sync_blocked(descriptor: c_int) -> bool {
    let is_below = |directory| fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap().starts_with(directory);
    BLOCKED_DIRECTORIES.lock().iter().any(is_below)
}

thread_local! {
    static ACTIVE_DISK: Cell<Option<*mut FaultyDisk>> = const { Cell::new(None) };
    static FSYNC_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// Returns how often this thread has called `fsync`, as opposed to `fdatasync`.
pub fn get_fsync_count() -> usize {
    FSYNC_COUNT.get()
}

fn count_fsync(descriptor: c_int) -> c_int {
    FSYNC_COUNT.set(FSYNC_COUNT.get() + 1);
    descriptor
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Operation {
    Read,
    /// A write or a truncation.
    Write,
    Sync,
    /// A rename or a removal.
    ChangeEntry,
}

#[derive(Clone, Copy, Debug)]
pub struct Fault {
    pub operation: Operation,
    /// The number of such operations that succeed first.
    pub skip_count: usize,
    /// `None` kills the process: no later operation has an effect.
    pub errno: Option<c_int>,
}

/// The real file stands for the page cache.
struct FileModel {
    file: File,
    durable_bytes: Vec<u8>,
    dirty_pages: BTreeSet<usize>,
}

impl FileModel {
    fn read_cache(&self) -> Vec<u8> {
        let mut bytes = vec![0; self.file.metadata().unwrap().len() as usize];
        self.file.read_exact_at(&mut bytes, 0).unwrap();
        bytes
    }

    /// Returns the device's content with `length`, once the dirty sectors whose offset `is_written` have reached it.
    fn get_content(&self, length: usize, mut is_written: impl FnMut(usize) -> bool) -> Vec<u8> {
        let (cached_bytes, mut bytes) = (self.read_cache(), self.durable_bytes.clone());
        bytes.resize(length, 0);
        let offsets =
            self.dirty_pages.iter().flat_map(|page| (page * PAGE_BYTES..(page + 1) * PAGE_BYTES).step_by(SECTOR_BYTES));
        for offset in offsets {
            let range = offset..(offset + SECTOR_BYTES).min(length).min(cached_bytes.len());
            if !range.is_empty() && is_written(offset) {
                bytes[range.clone()].copy_from_slice(&cached_bytes[range]);
            }
        }
        bytes
    }
}

/// The files of one directory. A power cut drops its subdirectories.
pub struct FaultyDisk {
    directory: PathBuf,
    /// By inode number. The open file keeps the number from being reused.
    files: BTreeMap<u64, FileModel>,
    /// The directory's entries at its last sync, and before each later change.
    listings: Vec<BTreeMap<OsString, u64>>,
    fault: Option<Fault>,
    is_killed: bool,
    /// Whether the last call of `run_with_disk` met its fault.
    pub has_failed: bool,
    pub synced_directories: BTreeSet<PathBuf>,
}

impl FaultyDisk {
    /// Takes the present files for durable.
    pub fn new(directory: &Path) -> Self {
        fs::create_dir_all(directory).unwrap();
        let mut disk = Self {
            directory: directory.canonicalize().unwrap(),
            files: BTreeMap::new(),
            listings: Vec::new(),
            fault: None,
            is_killed: false,
            has_failed: false,
            synced_directories: BTreeSet::new(),
        };
        disk.record_listing();
        disk.files.values_mut().for_each(|model| model.durable_bytes = model.read_cache());
        disk
    }

    /// Runs `process`, which must close every database that it opens.
    pub fn run_with_disk<T>(&mut self, fault: Option<Fault>, process: impl FnOnce() -> T) -> T {
        (self.fault, self.is_killed, self.has_failed) = (fault, false, false);
        run_with_active_disk(Some(self), process)
    }

    /// Evicts the clean pages from the cache. Those of a failed sync then read as the device has them.
    pub fn evict_cache(&mut self) {
        self.record_listing();
        for (name, inode) in self.listings.last().unwrap() {
            let model = &self.files[inode];
            let bytes = model.get_content(model.read_cache().len(), |_| true);
            fs::write(self.directory.join(name), bytes).unwrap();
        }
    }

    /// Keeps a random part of what was not synced.
    pub fn cut_power(&mut self, generator: &mut impl Rng) {
        self.record_listing();
        fs::remove_dir_all(&self.directory).unwrap();
        fs::create_dir(&self.directory).unwrap();
        let listing_index = if generator.random() { 0 } else { generator.random_range(0..self.listings.len()) };
        for (name, inode) in &self.listings[listing_index] {
            let model = &self.files[inode];
            let length = *[model.read_cache().len(), model.durable_bytes.len()].choose(generator).unwrap();
            let probability = *[0.0, 0.0, 0.2, 0.5, 0.9, 1.0].choose(generator).unwrap();
            let (unit_bytes, mut choices) = (*[PAGE_BYTES, SECTOR_BYTES].choose(generator).unwrap(), BTreeMap::new());
            let is_written =
                |offset| *choices.entry(offset / unit_bytes).or_insert_with(|| generator.random_bool(probability));
            fs::write(self.directory.join(name), model.get_content(length, is_written)).unwrap();
        }
        *self = Self::new(&self.directory);
    }

    fn get_model(&mut self, path: &Path) -> (u64, &mut FileModel) {
        let inode = fs::metadata(path).unwrap().ino();
        let create_model =
            || FileModel { file: File::open(path).unwrap(), durable_bytes: Vec::new(), dirty_pages: BTreeSet::new() };
        (inode, self.files.entry(inode).or_insert_with(create_model))
    }

    fn record_listing(&mut self) {
        let entries = fs::read_dir(&self.directory).unwrap().map(Result::unwrap).filter(|entry| entry.path().is_file());
        let listing = entries.map(|entry| (entry.file_name(), self.get_model(&entry.path()).0)).collect();
        self.listings.push(listing);
    }

    /// Returns the `errno` with which `operation` fails.
    fn inject_fault(&mut self, operation: Operation) -> Option<c_int> {
        if self.is_killed {
            return Some(libc::EIO);
        }
        let fault = self.fault.as_mut().filter(|fault| fault.operation == operation)?;
        if fault.skip_count > 0 {
            fault.skip_count -= 1;
            return None;
        }
        let errno = self.fault.take()?.errno;
        (self.has_failed, self.is_killed) = (true, errno.is_none());
        errno.or(Some(libc::EIO))
    }

    fn record_sync(&mut self, path: &Path, is_written: bool) {
        if !path.is_dir() {
            // After a failed sync, Linux marks the pages clean without having written them.
            let model = self.get_model(path).1;
            model.durable_bytes = model.get_content(model.read_cache().len(), |_| is_written);
            model.dirty_pages.clear();
        } else if is_written {
            let directory = path.canonicalize().unwrap();
            if directory == self.directory {
                self.listings.clear();
                self.record_listing();
            }
            self.synced_directories.insert(directory);
        }
    }
}

/// Runs `task`, whose file operations neither fail nor count as synced, inside [`FaultyDisk::run_with_disk`].
pub fn run_without_disk<T>(task: impl FnOnce() -> T) -> T {
    run_with_active_disk(None, task)
}

fn run_with_active_disk<T>(disk: Option<*mut FaultyDisk>, task: impl FnOnce() -> T) -> T {
    struct Guard(Option<*mut FaultyDisk>);
    impl Drop for Guard {
        fn drop(&mut self) {
            ACTIVE_DISK.set(self.0);
        }
    }
    let _guard = Guard(ACTIVE_DISK.replace(disk));
    task()
}

/// Makes the system call `call`, unless the fault applies. `descriptor` is `None` for [`Operation::ChangeEntry`].
/// `offset` is that of a write; `None` means the descriptor's position.
fn run_operation(
    operation: Operation,
    descriptor: Option<c_int>,
    offset: Option<i64>,
    call: impl FnOnce() -> c_long,
) -> c_long {
    while operation == Operation::Sync && descriptor.is_some_and(is_sync_blocked) {
        std::thread::sleep(Duration::from_millis(10));
    }
    let Some(disk) = ACTIVE_DISK.get() else { return call() };
    // SAFETY: `run_with_disk` holds the disk's only other reference, and does not use it meanwhile.
    let disk = unsafe { &mut *disk };
    let previous_errno = errno::errno();
    let (result, errno) = run_without_disk(|| {
        let path = descriptor.map(|descriptor| PathBuf::from(format!("/proc/self/fd/{descriptor}")));
        if path.as_ref().is_some_and(|path| !path.is_dir() && !path.read_link().unwrap().starts_with(&disk.directory)) {
            return (call(), errno::errno());
        }
        let fault_errno = disk.inject_fault(operation);
        match (operation, &path) {
            (Operation::Sync, Some(path)) if !disk.is_killed => disk.record_sync(path, fault_errno.is_none()),
            (Operation::ChangeEntry, _) => disk.record_listing(),
            _ => {}
        }
        if let Some(errno) = fault_errno {
            return (-1, errno::Errno(errno));
        }
        let (result, errno) = (if operation == Operation::Sync { 0 } else { call() }, errno::errno());
        if let (Operation::Write, Some(path), Some(descriptor), 1..) = (operation, &path, descriptor, result) {
            // SAFETY: `lseek` takes no pointers.
            let start =
                offset.unwrap_or_else(|| unsafe { libc::lseek(descriptor, 0, libc::SEEK_CUR) } - result) as usize;
            disk.get_model(path)
                .1
                .dirty_pages
                .extend(start / PAGE_BYTES..(start + result as usize).div_ceil(PAGE_BYTES));
        }
        (result, errno)
    });
    errno::set_errno(if result < 0 { errno } else { previous_errno });
    result
}

/// Defines a function of the C library as one system call.
macro_rules! replace_function {
    ($name:ident($($parameter:ident: $type:ty),*) -> $result:ty, $operation:ident, $descriptor:expr, $offset:expr, $($argument:expr),*) => {
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($parameter: $type),*) -> $result {
            // SAFETY: the system call has the same contract as the function.
            run_operation(Operation::$operation, $descriptor, $offset, || unsafe { libc::syscall($($argument),*) }) as $result
        }
    };
}

replace_function!(read(file: c_int, data: *mut c_void, length: usize) -> isize,
    Read, Some(file), None, libc::SYS_read, file, data, length);
replace_function!(pread64(file: c_int, data: *mut c_void, length: usize, offset: i64) -> isize,
    Read, Some(file), None, libc::SYS_pread64, file, data, length, offset);
replace_function!(write(file: c_int, data: *const c_void, length: usize) -> isize,
    Write, Some(file), None, libc::SYS_write, file, data, length);
replace_function!(pwrite64(file: c_int, data: *const c_void, length: usize, offset: i64) -> isize,
    Write, Some(file), Some(offset), libc::SYS_pwrite64, file, data, length, offset);
replace_function!(ftruncate64(file: c_int, length: i64) -> c_int,
    Write, Some(file), None, libc::SYS_ftruncate, file, length);
replace_function!(fsync(file: c_int) -> c_int, Sync, Some(count_fsync(file)), None, libc::SYS_fsync, file);
replace_function!(fdatasync(file: c_int) -> c_int, Sync, Some(file), None, libc::SYS_fdatasync, file);
replace_function!(unlink(path: *const c_char) -> c_int,
    ChangeEntry, None, None, libc::SYS_unlinkat, libc::AT_FDCWD, path, 0);
replace_function!(rename(path: *const c_char, new_path: *const c_char) -> c_int,
    ChangeEntry, None, None, libc::SYS_renameat2, libc::AT_FDCWD, path, libc::AT_FDCWD, new_path, 0);
