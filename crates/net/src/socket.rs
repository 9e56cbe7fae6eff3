//! The UDP socket, with segmentation offload in both directions where the kernel has it.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use bytes::BytesMut;
use nix::errno::Errno;
use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrStorage, sendmsg};
use quinn_udp::{RecvMeta, UdpSocketState};

/// What one UDP system call can carry, however it is segmented.
const SLOT_BYTES: usize = 1 << 16;
const MAX_UDP_PAYLOAD: usize = 65_507;
const SLOTS: usize = 16;
/// The kernel grants at most `net.core.rmem_max`, and charges only for what is in use.
const KERNEL_BUFFER_BYTES: usize = 16 << 20;

/// One or more packets of `meta.stride` bytes from one sender.
pub(crate) type Batch = (RecvMeta, BytesMut);

pub(crate) struct Socket {
    udp: UdpSocket,
    state: UdpSocketState,
    address: SocketAddr,
    /// What the kernel granted, its own overhead included.
    pub receive_buffer_bytes: usize,
    slots: Vec<u8>,
    /// The kernel has refused a batch, as it does where the device cannot compute checksums.
    lacks_offload: bool,
    /// Where `quinn` writes what `send` then sends.
    pub outgoing: Vec<u8>,
}

impl Socket {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let udp = UdpSocket::bind(address)?;
        let state = UdpSocketState::new((&udp).into())?;
        state.set_recv_buffer_size((&udp).into(), KERNEL_BUFFER_BYTES)?;
        state.set_send_buffer_size((&udp).into(), KERNEL_BUFFER_BYTES)?;
        Ok(Self {
            address: udp.local_addr()?,
            receive_buffer_bytes: state.recv_buffer_size((&udp).into())?,
            udp,
            state,
            slots: vec![0; SLOTS * SLOT_BYTES],
            lacks_offload: false,
            outgoing: Vec::new(),
        })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn max_segments(&self, packet_size: u16) -> usize {
        let most = if self.lacks_offload { 1 } else { self.state.max_gso_segments() };
        most.min(MAX_UDP_PAYLOAD / usize::from(packet_size)).max(1)
    }

    /// A packet that the kernel will not take is lost like any other: holding it would let it go stale.
    pub fn send(&mut self, transmit: &quinn_proto::Transmit) {
        self.send_split_at(transmit, transmit.size);
    }

    /// A batch is dropped whole where its packets are too large. This sends a shorter last packet by itself.
    pub fn send_short_packet_apart(&mut self, transmit: &quinn_proto::Transmit) {
        let short = transmit.segment_size.map_or(0, |size| transmit.size % size);
        self.send_split_at(transmit, transmit.size - short);
    }

    fn send_split_at(&mut self, transmit: &quinn_proto::Transmit, at: usize) {
        let (full, short) = self.outgoing[..transmit.size].split_at(at);
        for contents in [full, short].into_iter().filter(|it| !it.is_empty()) {
            self.send_batch(contents, transmit.segment_size, transmit.destination, transmit.src_ip);
        }
        self.outgoing.clear();
    }

    /// Any number of packets of one size, but for the last.
    pub fn send_packets(&self, packets: &[u8], size: u16, to: SocketAddr, from: Option<IpAddr>) {
        let (most, size) = (self.max_segments(size), usize::from(size));
        for batch in packets.chunks(most * size) {
            self.send_batch(batch, (batch.len() > size).then_some(size), to, from);
        }
    }

    fn send_batch(&self, contents: &[u8], segment_size: Option<usize>, to: SocketAddr, from: Option<IpAddr>) {
        let src_ip = from.filter(|_| self.address.ip().is_unspecified());
        let packets = quinn_udp::Transmit { destination: to, ecn: None, contents, segment_size, src_ip };
        if let Err(error) = self.state.try_send((&self.udp).into(), &packets) {
            tracing::debug!(%error, %to, "packet not sent");
        }
    }

    /// Sends `outgoing` as packets of this size, with a DSCP mark. `quinn_udp` would overwrite one that was set on the socket.
    pub fn send_marked(&mut self, to: SocketAddr, packet_size: u16, dscp: u8) {
        let send = |packets: &[u8]| self.try_send_marked(packets, to, packet_size, dscp);
        let size = usize::from(packet_size);
        if matches!(send(&self.outgoing), Err(Errno::EIO | Errno::EINVAL)) && self.outgoing.len() > size {
            // Packets that are too large for the device give EINVAL too, but those fail singly as well.
            let failures = self.outgoing.chunks(size).filter(|packet| send(packet).is_err()).count();
            self.lacks_offload |= failures == 0;
        }
        self.outgoing.clear();
    }

    fn try_send_marked(
        &self,
        packets: &[u8],
        to: SocketAddr,
        packet_size: u16,
        dscp: u8,
    ) -> nix::Result<usize> {
        let (tos, class, is_batch) = (dscp << 2, i32::from(dscp << 2), packets.len() > packet_size.into());
        let is_ipv4 = to.ip().to_canonical().is_ipv4();
        let mark = if is_ipv4 { ControlMessage::Ipv4Tos(&tos) } else { ControlMessage::Ipv6TClass(&class) };
        let control = &[mark, ControlMessage::UdpGsoSegments(&packet_size)][..1 + usize::from(is_batch)];
        let (packets, address) = ([IoSlice::new(packets)], SockaddrStorage::from(to));
        sendmsg(self.udp.as_raw_fd(), &packets, control, MsgFlags::empty(), Some(&address))
            .inspect_err(|error| tracing::debug!(%error, %to, "packet not sent"))
    }

    /// Makes one system call. Returns whether more may be waiting.
    pub fn receive(&mut self, batches: &mut Vec<Batch>) -> bool {
        let mut metas = [RecvMeta::default(); SLOTS];
        let mut slots = self.slots.chunks_mut(SLOT_BYTES);
        let mut slots: [_; SLOTS] =
            std::array::from_fn(|_| IoSliceMut::new(slots.next().unwrap_or_default()));
        let count = self.state.recv((&self.udp).into(), &mut slots, &mut metas).unwrap_or(0);
        let filled = metas.iter().zip(&slots).take(count);
        batches.extend(filled.map(|(meta, slot)| (*meta, BytesMut::from(&slot[..meta.len]))));
        count == SLOTS.min(quinn_udp::BATCH_SIZE)
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.udp.as_fd()
    }
}
