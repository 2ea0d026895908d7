"""The envelope of a datagram, written from docs/wire-format.md alone."""

import ctypes
import functools
import hmac
import itertools
import os
import struct
from pathlib import Path

TEST_KEY = bytes(range(32))
HEADER_SIZE = 64
GET_TAG_CONTROL = 0x10

compute_xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
compute_xxh3.argtypes, compute_xxh3.restype = [ctypes.c_char_p, ctypes.c_size_t], ctypes.c_uint32
openssl = ctypes.CDLL("libcrypto.so.3")
openssl.EVP_CIPHER_CTX_new.restype = openssl.EVP_aes_128_gcm.restype = ctypes.c_void_p


def write_key_file(path: Path, key: bytes = TEST_KEY) -> None:
    path.touch(mode=0o600)
    path.write_text(f"{key.hex()}\n")


def replace_checksum(datagram: bytes) -> bytes:
    checksum = compute_xxh3(datagram[8:], len(datagram) - 8) ^ int.from_bytes(datagram[:4], "little")
    return datagram[:4] + struct.pack("<I", checksum) + datagram[8:]


class EnvelopeWriter:
    """One thread uses an object. With the key None, datagrams have no tag."""

    def __init__(self, stream: str, key: bytes | None = TEST_KEY, purpose: str = "furlong-feed") -> None:
        self.stream_id = functools.reduce(
            lambda value, byte: (value ^ byte) * 0x100000001B3 % 2**64, stream.encode(), 0xCBF29CE484222325
        )
        self.run_id = os.urandom(8)
        self.counters = itertools.count(1)
        self.key_id = 0
        if key is not None:
            digest = hmac.digest(key, f"{purpose}:{stream}".encode(), "sha256")
            self.key_id = digest[16] % 255 + 1
            self.cipher = ctypes.c_void_p(openssl.EVP_CIPHER_CTX_new())
            openssl.EVP_EncryptInit_ex(self.cipher, ctypes.c_void_p(openssl.EVP_aes_128_gcm()), None, digest[:16], None)

    def compute_tag(self, nonce: bytes, data: bytes) -> bytes:
        tag, size = ctypes.create_string_buffer(12), ctypes.byref(ctypes.c_int())
        openssl.EVP_EncryptInit_ex(self.cipher, None, None, None, nonce)
        openssl.EVP_EncryptUpdate(self.cipher, None, size, data, len(data))
        openssl.EVP_EncryptFinal_ex(self.cipher, None, size)
        openssl.EVP_CIPHER_CTX_ctrl(self.cipher, GET_TAG_CONTROL, len(tag), tag)
        return tag.raw

    def seal_datagram(self, message_type: int, body: bytes, payload: bytes = b"") -> bytes:
        start = struct.pack("<2sBB", b"FL", 7 if message_type < 64 else 6, message_type)
        nonce = self.run_id + struct.pack("<I", next(self.counters))
        rest = struct.pack("<HH12sB19x", len(body), 0, nonce, self.key_id) + body + payload
        tag = self.compute_tag(nonce, start + rest) if self.key_id else b""
        return replace_checksum(start + struct.pack("<4xQ12s", self.stream_id, tag) + rest)
