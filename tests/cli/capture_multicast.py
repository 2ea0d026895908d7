"""Runs a command, and prints the interface of each IPv4 multicast packet that this network namespace sends.

It stops once it has seen IGMP and UDP_PACKET_COUNT UDP packets.
"""

import socket
import subprocess
import sys

ETH_P_ALL = 0x0003
ETH_P_IP = 0x0800
UDP_PACKET_COUNT = 200
TIMEOUT_SECONDS = 30


def print_packets(capture):
    udp_count = igmp_count = 0
    while udp_count < UDP_PACKET_COUNT or igmp_count == 0:
        packet, (interface, ethertype, packet_type, *_) = capture.recvfrom(20)
        if packet_type != socket.PACKET_OUTGOING or ethertype != ETH_P_IP or packet[16] >> 4 != 14:
            continue
        if packet[9] == socket.IPPROTO_IGMP:
            igmp_count += 1
            print(interface, "igmp")
        else:
            udp_count += 1
            print(interface, "udp", socket.inet_ntoa(packet[16:20]), f"ttl={packet[8]}")


if __name__ == "__main__":
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_ALL)) as capture:
        capture.settimeout(TIMEOUT_SECONDS)
        with subprocess.Popen(sys.argv[1:]) as process:
            try:
                print_packets(capture)
            finally:
                process.terminate()
