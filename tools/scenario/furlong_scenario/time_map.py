"""Fills an nftables verdict map keyed by `meta time`.

The kernel compares that key in nanoseconds, but the nft program accepts whole seconds only. So nft declares the map
and the rules, and this module adds the elements over netlink.
"""

import os
import socket
import struct
from collections.abc import Sequence

from .system import ScenarioError

NETLINK_NETFILTER = 12
NFNL_SUBSYS_NFTABLES = 10
NFNL_MSG_BATCH_BEGIN, NFNL_MSG_BATCH_END = 16, 17
NFT_MSG_NEWSETELEM = NFNL_SUBSYS_NFTABLES << 8 | 12
FAMILY_NUMBERS = {"netdev": 5, "bridge": 7}
NLM_F_REQUEST, NLM_F_ACK, NLM_F_CREATE = 1, 4, 0x400
NLA_F_NESTED = 0x8000
NFTA_SET_ELEM_LIST_TABLE, NFTA_SET_ELEM_LIST_SET, NFTA_SET_ELEM_LIST_ELEMENTS = 1, 2, 3
NFTA_LIST_ELEM = 1
NFTA_SET_ELEM_KEY, NFTA_SET_ELEM_DATA, NFTA_SET_ELEM_FLAGS = 1, 2, 3
NFTA_DATA_VALUE, NFTA_DATA_VERDICT = 1, 2
NFTA_VERDICT_CODE, NFTA_VERDICT_CHAIN = 1, 2
NFT_SET_ELEM_INTERVAL_END = 1
NFT_JUMP = -3
MAX_INTERVALS_PER_MESSAGE = 256  # An attribute's length has 16 bits.


def pack_attribute(kind: int, payload: bytes) -> bytes:
    return struct.pack("HH", 4 + len(payload), kind) + payload + bytes(-len(payload) % 4)


def pack_nested(kind: int, *attributes: bytes) -> bytes:
    return pack_attribute(kind | NLA_F_NESTED, b"".join(attributes))


def pack_name(kind: int, name: str) -> bytes:
    return pack_attribute(kind, name.encode() + b"\0")


def pack_message(kind: int, flags: int, family: int, resource_id: int, payload: bytes = b"") -> bytes:
    body = struct.pack(">BBH", family, 0, resource_id) + payload
    return struct.pack("IHHII", 16 + len(body), kind, NLM_F_REQUEST | flags, 0, 0) + body


def pack_element(time_ns: int, value: bytes) -> bytes:
    key = pack_nested(NFTA_SET_ELEM_KEY, pack_attribute(NFTA_DATA_VALUE, struct.pack(">Q", time_ns)))
    return pack_nested(NFTA_LIST_ELEM, key, value)


def pack_interval(start_ns: int, end_ns: int, chain: str) -> bytes:
    code = pack_attribute(NFTA_VERDICT_CODE, struct.pack(">i", NFT_JUMP))
    verdict = pack_nested(
        NFTA_SET_ELEM_DATA, pack_nested(NFTA_DATA_VERDICT, code, pack_name(NFTA_VERDICT_CHAIN, chain))
    )
    end_flag = pack_attribute(NFTA_SET_ELEM_FLAGS, struct.pack(">I", NFT_SET_ELEM_INTERVAL_END))
    return pack_element(start_ns, verdict) + pack_element(end_ns, end_flag)


def add_intervals(family: str, table: str, map_name: str, intervals: Sequence[tuple[int, int, str]]) -> None:
    """Make each disjoint [start_ns, end_ns) of CLOCK_REALTIME jump to its chain."""
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_NETFILTER) as netlink:
        for first_index in range(0, len(intervals), MAX_INTERVALS_PER_MESSAGE):
            end_index = first_index + MAX_INTERVALS_PER_MESSAGE
            payload = (
                pack_name(NFTA_SET_ELEM_LIST_TABLE, table)
                + pack_name(NFTA_SET_ELEM_LIST_SET, map_name)
                + pack_nested(
                    NFTA_SET_ELEM_LIST_ELEMENTS, *(pack_interval(*item) for item in intervals[first_index:end_index])
                )
            )
            netlink.send(
                pack_message(NFNL_MSG_BATCH_BEGIN, 0, 0, NFNL_SUBSYS_NFTABLES)
                + pack_message(NFT_MSG_NEWSETELEM, NLM_F_ACK | NLM_F_CREATE, FAMILY_NUMBERS[family], 0, payload)
                + pack_message(NFNL_MSG_BATCH_END, 0, 0, NFNL_SUBSYS_NFTABLES)
            )
            (error_number,) = struct.unpack_from("i", netlink.recv(1 << 17), 16)
            if error_number != 0:
                raise ScenarioError(f"adding elements to nftables map={map_name} failed: {os.strerror(-error_number)}")
