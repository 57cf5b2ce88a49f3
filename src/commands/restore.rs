//! `slotledger restore`.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, chown};
use std::path::{Path, PathBuf};

use anyhow::Context;
use rustix::process::{Gid, Uid, geteuid};
use rustix::thread::{set_thread_gid, set_thread_groups, set_thread_uid};
use slotledger_node::{Config, Loss, RestoreSummary, configure_allocator, restore, restore_with_loss};
use slotledger_records::archive::CertificateCheck;

use super::verify::{open_blocks, verify_archive_file};
use crate::output::{print_diagnostic, print_json, print_line};
use crate::progress::create_progress_bar;

/// Bring a new or long-absent node up to date from an archive
///
/// It rebuilds the node's database, which also fills the gaps that a checkpoint left and repairs damage. Stop the node first. When it starts, it fetches the blocks after the archive over the radio.
#[derive(clap::Args)]
pub struct Arguments {
    /// The output of `export archive`
    #[arg(value_name = "ARCHIVE")]
    archive_path: PathBuf,
    /// The node's configuration file
    #[arg(long = "config", value_name = "FILE")]
    config_path: PathBuf,
    /// Continue although submissions or votes are damaged. Clients must then submit the lost entries again
    #[arg(long)]
    accept_loss: bool,
    /// Print the heights as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    configure_allocator();
    let config = Config::load(&arguments.config_path)?;
    verify_archive_file(&arguments.archive_path, &config.load_genesis()?, CertificateCheck::All)?;
    let archive = open_blocks(&arguments.archive_path)?;
    if geteuid().is_root() {
        switch_to_owner(&config.data_dir, &arguments.config_path)
            .with_context(|| format!("cannot act as the owner of {}", config.data_dir.display()))?;
    }
    let bar = create_progress_bar("restoring", archive.get_height());
    let mut blocks = archive.segments().iter().flat_map(|segment| {
        bar.set_position(segment.first_height);
        let (blocks, error) = match archive.iter_blocks(segment) {
            Ok(blocks) => (Some(blocks), None),
            Err(error) => (None, Some(Err(error))),
        };
        blocks.into_iter().flatten().chain(error).map(|block| block.map(|block| block.certified))
    });
    // This gives the iterator its length. `restore` stops at the first error, so no block before one is missing.
    let blocks = (0..archive.get_height()).map(|_| blocks.next().expect("the segments have every height"));
    let (summary, loss) =
        if arguments.accept_loss { restore_with_loss(&config, blocks)? } else { (restore(&config, blocks)?, None) };
    drop(bar);
    if let Some(Loss { causes, copy_directory }) = loss {
        let (causes, copy_directory) = (causes.join("; "), copy_directory.display());
        print_diagnostic(format!("warning: data was lost: {causes}. The damaged files are in {copy_directory}"));
    }
    if arguments.json {
        return print_json(&summary);
    }
    let RestoreSummary { previous_height, height, filled_block_count } = summary;
    if filled_block_count > 0 {
        print_line(format!(
            "{filled_block_count} blocks were stored in gaps of the node's history or over damaged ones"
        ))?;
    }
    print_line(format!("the node's height was {previous_height} and is now {height}"))
}

/// Makes this thread act as the owner of `data_directory`, so that the node can use or delete every file that an
/// interrupted `restore` leaves. A missing directory gets the owner of `config_path`.
fn switch_to_owner(data_directory: &Path, config_path: &Path) -> io::Result<()> {
    if !data_directory.try_exists()? {
        let config_metadata = fs::metadata(config_path)?;
        data_directory.parent().map_or(Ok(()), fs::create_dir_all)?;
        DirBuilder::new().mode(0o700).create(data_directory)?;
        chown(data_directory, Some(config_metadata.uid()), Some(config_metadata.gid()))?;
    }
    let metadata = fs::metadata(data_directory)?;
    if metadata.uid() != 0 {
        set_thread_groups(&[])?;
        set_thread_gid(Gid::from_raw(metadata.gid()))?;
        set_thread_uid(Uid::from_raw(metadata.uid()))?;
    }
    Ok(())
}
