//! The relay's sockets: one per thread, all of a lane sharing a port.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, SockaddrIn, recvmsg};
use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use socket2::{Domain, Socket, Type};
use statite_sky::RouteNumber;

use crate::path::Mark;

/// The requested socket buffer size. The kernel caps it at `net.core.rmem_max`.
const REQUESTED_BUFFER: usize = 64 << 20;
const LARGEST_DATAGRAM: usize = 1 << 16;

/// A socket that reports each datagram's destination and time, and can send from any local address.
pub(crate) struct Port {
    socket: UdpSocket,
    state: UdpSocketState,
}

impl Port {
    /// Listens on every loopback address, at a port of the kernel's choosing.
    pub fn on_loopback(count: usize) -> io::Result<Vec<Self>> {
        Self::group((Ipv4Addr::UNSPECIFIED, 0).into(), count, |socket| {
            // Before Linux 5.7 this needs privileges. Packets from outside the block are ignored anyway.
            _ = socket.bind_device(Some(b"lo"));
        })
    }

    pub fn on(address: SocketAddr, count: usize) -> io::Result<Vec<Self>> {
        Self::group(address, count, |_| {})
    }

    /// The kernel spreads flows over a group by their addresses, so each flow stays with one thread.
    fn group(mut address: SocketAddr, count: usize, prepare: impl Fn(&Socket)) -> io::Result<Vec<Self>> {
        let mut group = Vec::new();
        for _ in 0..count {
            let socket = roomy_socket()?;
            prepare(&socket);
            // The first socket binds without `SO_REUSEPORT`, or it might join another run's group.
            socket.set_reuse_port(!group.is_empty())?;
            socket.bind(&address.into())?;
            socket.set_reuse_port(true)?;
            let socket = UdpSocket::from(socket);
            address = socket.local_addr()?;
            group.push(Self { state: UdpSocketState::new((&socket).into())?, socket });
        }
        Ok(group)
    }

    pub fn number(&self) -> io::Result<u16> {
        Ok(self.socket.local_addr()?.port())
    }

    /// Fills the inbox without blocking, and returns how many datagrams it holds.
    pub fn receive(&self, inbox: &mut Inbox) -> usize {
        let mut buffers = inbox.bytes.chunks_mut(LARGEST_DATAGRAM);
        let mut slices: [IoSliceMut; BATCH_SIZE] =
            std::array::from_fn(|_| IoSliceMut::new(buffers.next().unwrap_or_default()));
        inbox.filled = self.state.recv((&self.socket).into(), &mut slices, &mut inbox.metas).unwrap_or(0);
        inbox.filled
    }

    /// The same, but it also reads each datagram's DSCP, which `quinn_udp` discards. That takes a system call for each.
    pub fn receive_with_marks(&self, inbox: &mut Inbox) -> usize {
        inbox.filled = 0;
        for received in inbox.bytes.chunks_mut(LARGEST_DATAGRAM).map_while(|it| self.receive_one(it)) {
            (inbox.metas[inbox.filled], inbox.marks[inbox.filled]) = received;
            inbox.filled += 1;
        }
        inbox.filled
    }

    fn receive_one(&self, buffer: &mut [u8]) -> Option<(RecvMeta, Mark)> {
        let (socket, mut buffers, mut control) =
            (self.socket.as_raw_fd(), [IoSliceMut::new(buffer)], vec![0; 256]);
        let message =
            recvmsg::<SockaddrIn>(socket, &mut buffers, Some(&mut control), MsgFlags::empty()).ok()?;
        let (mut meta, mut mark) = (RecvMeta::default(), None);
        (meta.addr, meta.len, meta.stride) = (message.address?.into(), message.bytes, message.bytes);
        for item in message.cmsgs().ok()? {
            match item {
                ControlMessageOwned::Ipv4Tos(tos) => mark = RouteNumber::from_dscp(tos >> 2),
                ControlMessageOwned::UdpGroSegments(stride) => meta.stride = stride as usize,
                ControlMessageOwned::ScmTimestampns(time) => meta.timestamp = Some(time.into()),
                ControlMessageOwned::Ipv4PacketInfo(info) => {
                    meta.dst_ip = Some(info.ipi_addr.s_addr.to_ne_bytes().into())
                }
                _ => {}
            }
        }
        Some((meta, mark))
    }

    pub fn send(
        &self,
        source: IpAddr,
        destination: SocketAddr,
        stride: usize,
        bytes: &[u8],
    ) -> io::Result<()> {
        bytes.chunks(stride * self.state.max_gso_segments()).try_for_each(|contents| {
            let transmit = Transmit {
                destination,
                ecn: None,
                contents,
                segment_size: Some(stride),
                src_ip: Some(source),
            };
            self.state.try_send((&self.socket).into(), &transmit)
        })
    }
}

impl AsFd for Port {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

pub(crate) fn roomy_socket() -> io::Result<Socket> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    socket.set_recv_buffer_size(REQUESTED_BUFFER)?;
    socket.set_send_buffer_size(REQUESTED_BUFFER)?;
    Ok(socket)
}

/// Room for one batch of datagrams.
pub(crate) struct Inbox {
    bytes: Vec<u8>,
    metas: [RecvMeta; BATCH_SIZE],
    /// Only `receive_with_marks` sets these.
    marks: [Mark; BATCH_SIZE],
    filled: usize,
}

impl Inbox {
    pub fn new() -> Self {
        Self {
            bytes: vec![0; BATCH_SIZE * LARGEST_DATAGRAM],
            metas: [RecvMeta::default(); BATCH_SIZE],
            marks: [None; BATCH_SIZE],
            filled: 0,
        }
    }

    pub fn datagrams(&self) -> impl Iterator<Item = (&RecvMeta, Mark, &[u8])> {
        let buffers = self.bytes.chunks(LARGEST_DATAGRAM);
        let all = self.metas[..self.filled].iter().zip(self.marks).zip(buffers);
        all.map(|((meta, mark), buffer)| (meta, mark, &buffer[..meta.len]))
            .filter(|(.., bytes)| !bytes.is_empty())
    }
}

/// How many datagrams the kernel dropped because sockets at these ports were full.
pub(crate) fn overflows(ports: &[u16]) -> u64 {
    let drops = |line: &str| {
        let mut fields = line.split_whitespace();
        let port = u16::from_str_radix(fields.nth(1)?.split_once(':')?.1, 16).ok()?;
        fields.next_back().filter(|_| ports.contains(&port))?.parse::<u64>().ok()
    };
    std::fs::read_to_string("/proc/net/udp").map_or(0, |table| table.lines().filter_map(drops).sum())
}
