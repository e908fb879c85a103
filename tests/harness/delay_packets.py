"""Usage: delay_packets.py SOURCE_ADDRESS SECONDS

Delays what this network namespace sends on eth0, until standard input ends. Many kernels lack netem.
"""

import fcntl
import json
import os
import select
import socket
import struct
import subprocess
import sys
import time
from collections import deque
from contextlib import suppress

TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
MAX_PACKET_BYTES = 65535
DESTINATION_BYTES = slice(16, 20)  # Of an IPv4 header.


def redirect_packets(source_address: str) -> int:
    """Returns a device that receives all packets, except those of sockets that are bound to eth0."""
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"delay", IFF_TUN_NO_PI))
    # The raw socket rejects a packet that exceeds the MTU of eth0.
    mtu = json.loads(subprocess.check_output(["ip", "-json", "link", "show", "eth0"]))[0]["mtu"]
    subprocess.run(["sh", "-ec", f"""
        for name in all eth0; do echo 0 >/proc/sys/net/ipv4/conf/$name/rp_filter; done
        ip link set delay up mtu {mtu}
        ip route add default dev delay src {source_address} table 10
        ip rule add table 10"""], check=True)
    return device


def delay_packets(device: int, delay_seconds: float) -> None:
    sender = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"eth0")
    queue: deque[tuple[float, bytes]] = deque()
    timeout = None
    print(flush=True)
    while sys.stdin not in select.select([device, sys.stdin], [], [], timeout)[0]:
        with suppress(BlockingIOError):
            while packet := os.read(device, MAX_PACKET_BYTES):
                if packet[0] >> 4 == 4:
                    queue.append((time.monotonic() + delay_seconds, packet))
        while queue and queue[0][0] <= time.monotonic():
            packet = queue.popleft()[1]
            sender.sendto(packet, (socket.inet_ntoa(packet[DESTINATION_BYTES]), 0))
        timeout = max(0, queue[0][0] - time.monotonic()) if queue else None


if __name__ == "__main__":
    delay_packets(redirect_packets(sys.argv[1]), float(sys.argv[2]))
