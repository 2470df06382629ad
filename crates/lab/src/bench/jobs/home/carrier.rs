//! Carries packets between the hosts' TUN devices, at the times that their [`Links`] give.

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::Ipv4Addr;
use std::num::NonZero;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Context;

use super::links::Links;

/// In the range that RFC 2544 keeps for benchmarks.
pub const SUBNET: &str = "198.18.0.0/16";
const FIRST_ADDRESS: u32 = Ipv4Addr::new(198, 18, 0, 1).to_bits();
const HOSTS_A_THREAD: usize = 8;
/// A thread rests between turns, so that it wakes once for many packets.
const REST: Duration = Duration::from_micros(250);
const PACKETS_A_TURN: usize = 256;
/// The length of the `virtio_net_hdr` that a device puts before each packet.
const PREFIX: usize = 10;

pub struct Carrier {
    pub links: Links,
    devices: Vec<File>,
    began: Instant,
    delivered: AtomicU64,
    late_us: AtomicU64,
}

pub fn address(host: usize) -> Ipv4Addr {
    (FIRST_ADDRESS + host as u32).into()
}

pub fn device_name(host: usize) -> String {
    format!("wan{host}")
}

impl Carrier {
    /// Makes a device for each host, and serves them for as long as this process lives.
    pub fn start(hosts: usize) -> anyhow::Result<Arc<Self>> {
        let devices: io::Result<_> = (0..hosts).map(|host| make_device(&device_name(host))).collect();
        let carrier = Arc::new(Self {
            links: Links::new(hosts),
            devices: devices.context("cannot make a TUN device")?,
            began: Instant::now(),
            delivered: 0.into(),
            late_us: 0.into(),
        });
        let threads = Self::threads(hosts);
        for first in 0..threads {
            let carrier = carrier.clone();
            std::thread::spawn(move || carrier.serve(&Vec::from_iter((first..hosts).step_by(threads))));
        }
        Ok(carrier)
    }

    pub fn threads(hosts: usize) -> usize {
        hosts.div_ceil(HOSTS_A_THREAD)
    }

    /// How long after their time packets were delivered, on average, since this was last asked.
    pub fn take_lateness(&self) -> Duration {
        Duration::from_micros(self.late_us.swap(0, Relaxed) / self.delivered.swap(0, Relaxed).max(1))
    }

    fn serve(&self, hosts: &[usize]) {
        // Busy nodes should not delay packets. If this is not allowed and they do, the lateness shows it.
        _ = rustix::process::setpriority_process(None, -15);
        let mut buffer = vec![0; PREFIX + (1 << 16)];
        loop {
            for &host in hosts {
                self.collect(host, &mut buffer);
                self.deliver(host);
            }
            std::thread::sleep(REST);
        }
    }

    fn collect(&self, host: usize, buffer: &mut [u8]) {
        for _ in 0..PACKETS_A_TURN {
            let Ok(length) = (&self.devices[host]).read(buffer) else { return };
            let packet = &buffer[..length];
            if let Some((to, bytes)) = receiver_and_size(packet).filter(|(to, _)| *to < self.devices.len()) {
                self.links.send(self.began.elapsed(), host, to, bytes as u64, packet.to_vec());
            }
        }
    }

    fn deliver(&self, host: usize) {
        let now = self.began.elapsed();
        while let Some((due, packet)) = self.links.receive(now, host) {
            // What the kernel will not take is lost, and TCP sends it again.
            _ = (&self.devices[host]).write(&packet);
            self.delivered.fetch_add(1, Relaxed);
            self.late_us.fetch_add((now - due).as_micros() as u64, Relaxed);
        }
    }
}

/// TCP hands over several segments as one packet. On a wire each would have its own headers, so those are counted.
fn receiver_and_size(packet: &[u8]) -> Option<(usize, usize)> {
    let (prefix, ip) = packet.split_at_checked(PREFIX)?;
    let to = u32::from_be_bytes(ip.get(16..20)?.try_into().ok()?).checked_sub(FIRST_ADDRESS)?;
    let segment = usize::from(u16::from_ne_bytes([prefix[4], prefix[5]]));
    let mut bytes = ip.len();
    if let Some(segment) = NonZero::new(segment) {
        let ip_header = 4 * usize::from(ip[0] & 15);
        let headers = ip_header + 4 * usize::from(ip.get(ip_header + 12)? >> 4);
        bytes += ip.len().saturating_sub(headers + 1) / segment * headers;
    }
    (ip[0] >> 4 == 4).then_some((to as usize, bytes))
}

#[expect(unsafe_code, reason = "two ioctls")]
fn make_device(name: &str) -> io::Result<File> {
    let device = File::options().read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
    // SAFETY: zeros are a valid `ifreq`. The first call takes a pointer to one, and the second takes a number.
    let has_failed = unsafe {
        let mut request: libc::ifreq = std::mem::zeroed();
        request.ifr_name.iter_mut().zip(name.bytes()).for_each(|(place, byte)| *place = byte as _);
        request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_VNET_HDR) as _;
        let offloads = libc::c_ulong::from(libc::TUN_F_CSUM | libc::TUN_F_TSO4);
        libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &raw mut request) < 0
            || libc::ioctl(device.as_raw_fd(), libc::TUNSETOFFLOAD, offloads) < 0
    };
    if has_failed { Err(io::Error::last_os_error()) } else { Ok(device) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn packet(segment: u16, payload: usize) -> Vec<u8> {
        let mut packet = vec![0; PREFIX + 52 + payload];
        packet[4..6].copy_from_slice(&segment.to_ne_bytes());
        packet[PREFIX] = 0x45;
        packet[PREFIX + 16..][..4].copy_from_slice(&address(300).octets());
        packet[PREFIX + 32] = 0x80;
        packet
    }

    #[test]
    fn each_segment_pays_for_its_headers() {
        assert_eq!(receiver_and_size(&packet(0, 100)), Some((300, 152)));
        assert_eq!(receiver_and_size(&packet(1448, 14_480)), Some((300, 15_000)));
        assert_eq!(receiver_and_size(&packet(1448, 14_481)), Some((300, 15_053)));
    }
}
