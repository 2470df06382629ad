//! Carries connections to a node from the flood's own address, and as slowly as it likes.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use ledgerline_net::Peer;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

use super::SOURCE;

/// Enough for a handshake and the beginning of a frame.
const HEAD_START: u64 = 40 << 10;

#[derive(Clone, Copy)]
pub enum Flow {
    Free,
    /// After a head start, a byte a second each way.
    Trickle,
}

pub async fn dial(target: SocketAddr) -> io::Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    socket.bind((SOURCE, 0).into())?;
    socket.set_nodelay(true)?;
    socket.connect(target).await
}

/// The same peers, each at the near end of a conduit.
pub fn open_all(peers: &[Peer], flow: Flow) -> io::Result<Vec<Peer>> {
    peers.iter().map(|&peer| Ok(Peer { address: open(peer.address, flow)?, ..peer })).collect()
}

fn open(target: SocketAddr, flow: Flow) -> io::Result<SocketAddr> {
    let socket = TcpSocket::new_v4()?;
    socket.bind((SOURCE, 0).into())?;
    let listener = socket.listen(4096)?;
    let address = listener.local_addr()?;
    tokio::spawn(async move {
        loop {
            match listener.accept().await {
                Ok((near, _)) => drop(tokio::spawn(carry(near, target, flow))),
                Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
            }
        }
    });
    Ok(address)
}

async fn carry(mut near: TcpStream, target: SocketAddr, flow: Flow) -> io::Result<()> {
    near.set_nodelay(true)?;
    let mut far = dial(target).await?;
    let ((near_in, near_out), (far_in, far_out)) = (near.split(), far.split());
    tokio::select! {
        ended = pump(near_in, far_out, flow) => ended,
        ended = pump(far_in, near_out, flow) => ended,
    }
}

async fn pump(mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin, flow: Flow) -> io::Result<()> {
    let freely = if let Flow::Free = flow { u64::MAX } else { HEAD_START };
    tokio::io::copy(&mut (&mut from).take(freely), &mut to).await?;
    loop {
        to.write_u8(from.read_u8().await?).await?;
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}
