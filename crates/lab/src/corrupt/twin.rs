//! A second node under one identity. It shares the first's process, so that it dies with it, and nothing else.

use std::fs;
use std::net::{SocketAddr, TcpListener};
use std::path::Path;

use ledgerline_node::{Address, Folder};

/// Runs an honest node with copies of `original`'s keys, an empty disk, and ports of its own.
pub async fn run(original: Folder) {
    let twin = async { Ok::<_, anyhow::Error>(ledgerline_node::run(copy_of(&original)?).await?) };
    let Err(error) = twin.await;
    eprintln!("the twin stopped: {error:#}");
}

fn copy_of(original: &Folder) -> anyhow::Result<Folder> {
    let (twin, id, mut config) = (Folder::new(original.data().join("twin")), original.id()?, original.config()?);
    _ = fs::remove_dir_all(twin.path());
    copy(original.path(), twin.path())?;
    let free = |beside: SocketAddr| TcpListener::bind((beside.ip(), 0))?.local_addr();
    (config.address, config.listen, config.council_ports) = (Address::Ip(free(config.address.resolve()?)?), None, None);
    config.status = None;
    twin.configure(&config)?;
    let mut founders = original.founders()?;
    for founder in founders.iter_mut().filter(|founder| founder.id == id) {
        founder.address = free(founder.address)?;
    }
    twin.seat_with(&founders)?;
    Ok(twin)
}

fn copy(from: &Path, to: &Path) -> std::io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        match entry.file_name().to_str() {
            Some("data" | "mounts" | "lock") | None => {}
            Some(name) if entry.file_type()?.is_dir() => copy(&entry.path(), &to.join(name))?,
            Some(name) => _ = fs::copy(entry.path(), to.join(name))?,
        }
    }
    Ok(())
}
