"""As much of QUIC (RFC 9000 and 9001) and TLS 1.3 as a stranger needs to begin a handshake."""

import hashlib
import hmac
import os
import socket
import struct

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from .outcomes import NotSetUp, need

INITIAL_SALT = bytes.fromhex("38762cf7f55934b34d179ae6a4c80cadccbb7f0a")
PACKET_BYTES, TAG_BYTES, ID_BYTES = 1200, 16, 8
ACK, CRYPTO, CONNECTION_CLOSE, CERTIFICATE = 2, 6, 0x1C, 11
X25519_SHARE = b"\0\x1d\0\x20"


def extract(salt, key):
    return hmac.digest(salt, key, "sha256")


def expand(secret, label, length, context=b""):
    return extract(secret, struct.pack(">H", length) + sized(1, b"tls13 " + label) + sized(1, context) + b"\1")[:length]


def sized(width, body):
    return len(body).to_bytes(width, "big") + body


def xor(one, other):
    return bytes(a ^ b for a, b in zip(one, other))


def varint(number):
    return struct.pack(">H", 0x4000 | number)


def read_varint(data, at):
    """The number, and where it ends."""
    width = 1 << (data[at] >> 6)
    return int.from_bytes(data[at : at + width], "big") & (1 << 8 * width - 2) - 1, at + width


class Keys:
    def __init__(self, secret):
        self.cipher, self.iv = AESGCM(expand(secret, b"quic key", 16)), expand(secret, b"quic iv", 12)
        self.header_cipher = Cipher(algorithms.AES(expand(secret, b"quic hp", 16)), modes.ECB())

    @classmethod
    def initial(cls, connection, side):
        """Anyone can derive these."""
        return cls(expand(extract(INITIAL_SALT, connection), side + b" in", 32))

    def mask(self, sample):
        return self.header_cipher.encryptor().update(sample)

    def nonce(self, number):
        return xor(self.iv, number.rjust(12, b"\0"))

    def open(self, datagram):
        """The frames of the first packet, which has a long header, and the rest of the datagram."""
        length, at = read_varint(datagram, after_ids(datagram) + is_initial(datagram))
        mask = self.mask(datagram[at + 4 : at + 20])
        first = datagram[0] ^ mask[0] & 15
        number = xor(datagram[at : at + (first & 3) + 1], mask[1:])
        header = bytes([first]) + datagram[1:at] + number
        return self.cipher.decrypt(self.nonce(number), datagram[len(header) : at + length], header), datagram[at + length :]


def is_initial(packet):
    return packet[0] & 0xB0 == 0x80


def is_retry(packet):
    return packet[0] & 0xB0 == 0xB0


def destination(packet):
    return packet[6 : 6 + ID_BYTES]


def after_ids(packet):
    return 7 + ID_BYTES + packet[6 + ID_BYTES]


def retry_token(packet):
    return packet[after_ids(packet) : -TAG_BYTES]


def crypto_frame(data):
    return bytes([CRYPTO, 0]) + varint(len(data)) + data


def initial_packet(connection, frames, token=b"", number=0, to=None):
    """`to` is the id that a Retry named."""
    keys, number = Keys.initial(to or connection, b"client"), bytes([number])
    header = b"\xc0\0\0\0\1" + sized(1, to or connection) + sized(1, connection) + varint(len(token)) + token
    body = frames.ljust(PACKET_BYTES - len(header) - 3 - TAG_BYTES, b"\0")
    header += varint(len(number) + len(body) + TAG_BYTES)
    sealed = keys.cipher.encrypt(keys.nonce(number), body, header + number)
    mask = keys.mask(sealed[3:19])
    return bytes([header[0] ^ mask[0] & 15]) + header[1:] + xor(number, mask[1:]) + sealed


def crypto_data(frames):
    at, data = 0, b""
    while at < len(frames):
        kind, at = frames[at], at + 1
        if kind == ACK:
            for _ in range(4):
                _, at = read_varint(frames, at)
        elif kind == CRYPTO:
            _, at = read_varint(frames, at)
            length, at = read_varint(frames, at)
            data, at = data + frames[at : at + length], at + length
        elif kind == CONNECTION_CLOSE:
            raise ConnectionRefusedError(frames[at:])
    return data


def client_hello(key, connection, protocols):
    share = key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)
    versions, groups, signatures, alpn, shares, transport = 43, 10, 13, 16, 51, 57
    extensions = {
        versions: b"\2\3\4", groups: b"\0\2\0\x1d", signatures: b"\0\2\x08\7", shares: sized(2, X25519_SHARE + share),
        alpn: sized(2, b"".join(sized(1, each) for each in protocols)), transport: b"\x0f" + sized(1, connection),
    }
    listed = b"".join(struct.pack(">H", kind) + sized(2, body) for kind, body in extensions.items())
    return b"\1" + sized(3, b"\3\3" + os.urandom(32) + b"\0\0\2\x13\1\1\0" + sized(2, listed))


def handshake_keys(key, hello, server_hello):
    share = server_hello[server_hello.index(b"\0\x33\0\x24" + X25519_SHARE) + 8 :][:32]
    early = expand(extract(bytes(32), bytes(32)), b"derived", 32, hashlib.sha256().digest())
    secret = extract(early, key.exchange(X25519PublicKey.from_public_bytes(share)))
    return Keys(expand(secret, b"s hs traffic", 32, hashlib.sha256(hello + server_hello).digest()))


def first_certificate(messages):
    while len(messages) >= 4 and len(messages) >= (end := 4 + int.from_bytes(messages[1:4], "big")):
        if messages[0] == CERTIFICATE:
            return messages[11 : 11 + int.from_bytes(messages[8:11], "big")]
        messages = messages[end:]
    return None


def certificate_of(address):
    """The certificate that a host shows to a caller who has none."""
    key, connection = X25519PrivateKey.generate(), os.urandom(ID_BYTES)
    # The protocol's name has the version of the wire in it, and a stranger can offer them all.
    hello = client_hello(key, connection, [f"statite/{version}".encode() for version in (*range(1, 20), "none")])
    keys, messages = Keys.initial(connection, b"server"), b""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as caller:
        caller.settimeout(30)
        caller.sendto(initial_packet(connection, crypto_frame(hello)), address)
        for _ in range(8):
            datagram = caller.recv(65536)
            if is_retry(datagram):
                to = datagram[7 + ID_BYTES : after_ids(datagram)]
                keys = Keys.initial(to, b"server")
                caller.sendto(initial_packet(connection, crypto_frame(hello), retry_token(datagram), 1, to), address)
                continue
            while datagram and datagram[0] & 0x80:
                was_initial, (frames, datagram) = is_initial(datagram), keys.open(datagram)
                if was_initial:
                    keys = handshake_keys(key, hello, need(crypto_data(frames), "the host sent no ServerHello"))
                else:
                    messages += crypto_data(frames)
            if certificate := first_certificate(messages):
                return certificate
    raise NotSetUp("the host showed no certificate")
