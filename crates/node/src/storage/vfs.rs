//! An SQLite VFS that syncs the write-ahead log with `fdatasync`, and otherwise is the default one.
//!
//! The bundled SQLite calls `fsync`, which also commits the file system's journal for the new modification time: four more
//! disk blocks for each transaction. Its compile flag `HAVE_FDATASYNC` can be set only in the builder's environment, which
//! a package does not control. See `journal/disk-writes.md`.

use std::ffi::{CStr, OsStr, c_char, c_int};
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::ptr;
use std::sync::OnceLock;

use rusqlite::ffi::{self, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};
use rusqlite::{Connection, OpenFlags};

const VFS_NAME: &CStr = c"slotledger";

/// This VFS. SQLite's pointer to `base` is also one to the whole value.
#[repr(C)]
struct Vfs {
    base: sqlite3_vfs,
    default_vfs: *mut sqlite3_vfs,
}

/// The methods and state of one open log. The file's pointer to `base` is also one to the whole value.
#[repr(C)]
struct LogMethods {
    base: sqlite3_io_methods,
    default_methods: *const sqlite3_io_methods,
    /// A second descriptor, since SQLite does not expose its own. Linux syncs the inode, and reports a failed write to
    /// every descriptor that was open at the time. SQLite holds no lock on a log, so closing it releases none.
    file: File,
    is_synced_once: bool,
}

/// Opens or creates the database at `path`, like [`Connection::open`].
pub(super) fn open_connection(path: &Path) -> rusqlite::Result<Connection> {
    static REGISTRATION: OnceLock<c_int> = OnceLock::new();
    match *REGISTRATION.get_or_init(register_vfs) {
        ffi::SQLITE_OK => Connection::open_with_flags_and_vfs(path, OpenFlags::default(), VFS_NAME),
        code => Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None)),
    }
}

fn register_vfs() -> c_int {
    // SAFETY: the default VFS is static, and the new one is never freed. The copied methods need only the copied fields.
    unsafe {
        let default_vfs = ffi::sqlite3_vfs_find(ptr::null());
        let Some(&default) = default_vfs.as_ref() else { return ffi::SQLITE_ERROR };
        let base = sqlite3_vfs { pNext: ptr::null_mut(), zName: VFS_NAME.as_ptr(), xOpen: Some(open_file), ..default };
        ffi::sqlite3_vfs_register(Box::into_raw(Box::new(Vfs { base, default_vfs })).cast(), 0)
    }
}

unsafe extern "C" fn open_file(
    vfs: *mut sqlite3_vfs,
    name: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    // SAFETY: `vfs` is the registered value. A log has a name, and an open file has methods. After a failure SQLite closes
    // a file that has methods.
    unsafe {
        let default_vfs = (*vfs.cast::<Vfs>()).default_vfs;
        let code = (*default_vfs).xOpen.expect("a VFS has xOpen")(default_vfs, name, file, flags, output_flags);
        if code != ffi::SQLITE_OK || flags & ffi::SQLITE_OPEN_WAL == 0 {
            return code;
        }
        let Ok(log) = File::open(OsStr::from_bytes(CStr::from_ptr(name).to_bytes())) else {
            return ffi::SQLITE_CANTOPEN;
        };
        let default_methods = (*file).pMethods;
        let base = sqlite3_io_methods { xSync: Some(sync_log), xClose: Some(close_log), ..*default_methods };
        let methods = LogMethods { base, default_methods, file: log, is_synced_once: false };
        (*file).pMethods = Box::into_raw(Box::new(methods)).cast();
        ffi::SQLITE_OK
    }
}

unsafe extern "C" fn sync_log(file: *mut sqlite3_file, flags: c_int) -> c_int {
    // SAFETY: `open_file` has allocated the methods for this file, which SQLite uses from one thread at a time.
    let methods = unsafe { &mut *(*file).pMethods.cast::<LogMethods>().cast_mut() };
    if methods.is_synced_once {
        // `errno` keeps the cause for the caller.
        return methods.file.sync_data().map_or(ffi::SQLITE_IOERR_FSYNC, |()| ffi::SQLITE_OK);
    }
    // The default VFS also syncs the directory of a new log.
    methods.is_synced_once = true;
    // SAFETY: the default VFS has opened `file`.
    unsafe { (*methods.default_methods).xSync.expect("a file has xSync")(file, flags) }
}

unsafe extern "C" fn close_log(file: *mut sqlite3_file) -> c_int {
    // SAFETY: `open_file` has allocated the methods, and SQLite closes a file once.
    unsafe {
        let methods = Box::from_raw((*file).pMethods.cast::<LogMethods>().cast_mut());
        (*file).pMethods = methods.default_methods;
        (*methods.default_methods).xClose.expect("a file has xClose")(file)
    }
}
