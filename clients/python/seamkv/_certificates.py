"""A folder of certificates, which may be renewed while the program runs, and its list of revoked ones."""

import asyncio
import base64
import contextlib
import re
import ssl
import time
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from ._errors import invalid

# The files are read again after so many seconds.
READING_LASTS = 1.0
# A name's next address is tried after so many seconds.
NEXT_ADDRESS_AFTER = 0.1
PEM = re.compile(r"-----BEGIN CERTIFICATE-----([^-]*)-----END CERTIFICATE-----")


class Certificates:
    def __init__(self, folder: Path) -> None:
        self._folder, self._read_at = folder, time.monotonic()
        self._list: bytes | None = None
        # The authorities, the key and the certificate.
        self.files: list[bytes] = []
        # It only grows.
        self.revoked: frozenset[Identity] = frozenset()
        try:
            self._read_files()
            self._read_list()
        except (OSError, ValueError) as error:
            raise invalid(f"cannot load the certificates in {folder}: {error}") from None

    def refresh(self) -> None:
        """Keeps the last good files, since new ones may be half copied."""
        if time.monotonic() - self._read_at > READING_LASTS:
            self._read_at = time.monotonic()
            for read in self._read_files, self._read_list:
                with contextlib.suppress(OSError, ValueError):
                    read()

    def _read_files(self) -> None:
        role = next((name for name in ("client", "admin") if (self._folder / f"{name}.key").exists()), "client")
        ca, key, certificate = (self._folder / name for name in ("ca.crt", f"{role}.key", f"{role}.crt"))
        files = [ca.read_bytes(), key.read_bytes(), certificate.read_bytes()]
        if files != self.files:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN  # the authority need not be a root
            context.load_verify_locations(ca)
            context.load_cert_chain(certificate, key)  # gRPC would only fail to connect
            context.set_alpn_protocols(["h2"])
            self.files, self._context = files, context

    def _read_list(self) -> None:
        path = self._folder / "revoked.crt"
        data = path.read_bytes() if path.exists() else None
        if data is not None and data != self._list:
            self.revoked, self._list = self.revoked | _revoked_in(data), data

    async def vet(self, address: str) -> bytes:
        """Returns the certificate of the node at an address, unless it is revoked. gRPC has no way to judge one."""
        host, _, port = address.rpartition(":")
        _, writer = await asyncio.open_connection(host.strip("[]"), int(port), ssl=self._context, happy_eyeballs_delay=NEXT_ADDRESS_AFTER)
        try:
            chain = [each.public_bytes() for each in writer.get_extra_info("ssl_object")._sslobj.get_verified_chain()]
        finally:
            writer.transport.abort()
        links = [Identity.of(ssl.PEM_cert_to_DER_cert(each)) for each in chain]
        if any(entry.revokes(link) for link in links if link is links[0] or link.issuer != link.subject for entry in self.revoked):
            raise ssl.CertificateError("the node's certificate was revoked")
        return chain[0].encode()


@dataclass(frozen=True)
class Identity:
    """What a revocation goes by."""

    issuer: bytes
    subject: bytes
    key: bytes

    @staticmethod
    def of(der: bytes) -> "Identity":
        _, _, issuer, _, subject, key = _parts(_parts(_parts(der)[0])[0], skipping=0xA0)[:6]
        return Identity(issuer, subject, key)

    def revokes(self, other: "Identity") -> bool:
        """An entry ends every certificate of its key."""
        return self.key == other.key


def _revoked_in(data: bytes) -> set[Identity]:
    text = re.sub(r"(?m)^\s*#.*", "", data.decode("utf-8-sig", errors="replace"))
    blocks, rest = PEM.findall(text), PEM.sub("", text)
    if not data or "-----" in rest or (rest.strip() and not blocks):
        raise ValueError("revoked.crt is empty, cut short, or no list of certificates: copy it again")
    try:
        listed = [Identity.of(base64.b64decode(block)) for block in blocks]
    except (IndexError, ValueError):
        raise ValueError("revoked.crt has a damaged certificate: copy it again") from None
    # An authority that directly follows a certificate which it issued is only that one's chain.
    return {*listed[:1], *(each for last, each in pairwise(listed) if last.issuer != each.subject or last.key == each.key)}


def _parts(der: bytes, skipping: int | None = None) -> list[bytes]:
    """Returns the contents of a run of DER values, but for those with one tag."""
    parts = []
    while der:
        start = 2 if der[1] < 0x80 else 2 + der[1] - 0x80
        end = start + (der[1] if der[1] < 0x80 else int.from_bytes(der[2:start], "big"))
        if end > len(der):
            raise ValueError("a value is cut short")
        if der[0] != skipping:
            parts.append(der[start:end])
        der = der[end:]
    return parts
