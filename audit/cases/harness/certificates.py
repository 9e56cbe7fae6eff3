"""An authority of the web's kind, and the certificates that it gives to servers."""

import ipaddress
import shutil
import socket
import ssl
import subprocess
from datetime import UTC, datetime, timedelta
from typing import Any

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec, rsa
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from . import machine

NAME = "farm.example"


def certify(name: str, key: Any, issuer: str, signer: Any, extension: Any, days: tuple[int, int] = (-1, 1)) -> Any:
    subject, signed_by = (x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, it)]) for it in (name, issuer))
    begin, end = (datetime.now(UTC) + timedelta(days=it) for it in days)
    builder = x509.CertificateBuilder(signed_by, subject, key.public_key(), x509.random_serial_number(), begin, end)
    return builder.add_extension(extension, critical=True).sign(signer, hashes.SHA256())


class Authority:
    """Its root has signed an intermediate, so a server must send its whole chain."""

    def __init__(self, ip: str) -> None:
        home, is_authority = machine.new_directory("tls"), x509.BasicConstraints(ca=True, path_length=None)
        self.ip, self.root_file, self.chain_file, self.key_file = ip, home / "root.pem", home / "chain.pem", home / "key.pem"
        root_key, self.key = (ec.generate_private_key(ec.SECP256R1()) for _ in range(2))
        self.root_file.write_bytes(certify("root", root_key, "root", root_key, is_authority).public_bytes(Encoding.PEM))
        self.intermediate = certify("intermediate", self.key, "root", root_key, is_authority)
        self.flags = ["--tls-certificate", str(self.chain_file), "--tls-key", str(self.key_file)]
        self.install(*self.issue())

    def issue(self, days: tuple[int, int] = (-1, 1), is_rsa: bool = False) -> tuple[bytes, bytes]:
        """A chain and its key."""
        key = rsa.generate_private_key(65537, 2048) if is_rsa else ec.generate_private_key(ec.SECP256R1())
        # Mono looks for an address only among the DNS names.
        names = x509.SubjectAlternativeName([*map(x509.DNSName, (NAME, self.ip)), x509.IPAddress(ipaddress.ip_address(self.ip))])
        own = certify(NAME, key, "intermediate", self.key, names, days)
        chain = own.public_bytes(Encoding.PEM) + self.intermediate.public_bytes(Encoding.PEM)
        return chain, key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())

    def install(self, chain: bytes, key: bytes) -> None:
        self.chain_file.write_bytes(chain)
        self.key_file.write_bytes(key)

    def trusting_environment(self) -> dict[str, str]:
        """For programs that use OpenSSL, Node.js or Mono. The last finds a root by the hash of its name."""
        root, home = str(self.root_file), self.root_file.parent
        name = subprocess.check_output(["openssl", "x509", "-noout", "-hash", "-in", root], text=True).strip()
        (home / ".mono/new-certs/Trust").mkdir(parents=True, exist_ok=True)
        shutil.copy(root, home / f".mono/new-certs/Trust/{name}.0")
        return {"SSL_CERT_FILE": root, "NODE_EXTRA_CA_CERTS": root, "XDG_CONFIG_HOME": str(home)}

    def connect(self, address: tuple[str, int], newest: ssl.TLSVersion = ssl.TLSVersion.TLSv1_3) -> ssl.SSLSocket:
        context = ssl.create_default_context(cafile=self.root_file)
        context.maximum_version = newest
        return context.wrap_socket(socket.create_connection(address, 10), server_hostname=NAME, suppress_ragged_eofs=False)

    def is_served(self, chain: bytes, address: tuple[str, int]) -> bool:
        with self.connect(address) as connection:
            shown = connection.getpeercert(binary_form=True)
        return bool(shown == x509.load_pem_x509_certificate(chain).public_bytes(Encoding.DER))
