"""Times bursts on a TCP connection that otherwise carries only heartbeats.

    unshare --net python experiments/links/congestion.py BURST_BYTES GAP_SECONDS BURST_COUNT

In its own network namespace, a TUN device returns each packet with swapped addresses after 50 ms,
and loses 0.1% of them. The kernel's real congestion control runs at both ends. It needs root.
"""

import asyncio
import fcntl
import os
import random
import socket
import statistics
import struct
import subprocess
import sys
import time

TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
LOCAL_ADDRESS, REFLECTED_ADDRESS = "192.0.2.1", "192.0.2.2"
LINK_COUNT = 9


def start_reflector():
    loop, device = asyncio.get_running_loop(), os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"delay", TUN_WITHOUT_HEADER))
    for line in f"addr add {LOCAL_ADDRESS}/24 dev delay", "link set delay up txqueuelen 20000":
        subprocess.run(["ip", *line.split()], check=True)

    def reflect_packet():
        packet = os.read(device, 2048)
        if random.random() > 0.001:
            swapped = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
            loop.call_later(0.05, os.write, device, swapped)

    loop.add_reader(device, reflect_packet)


async def answer_messages(reader, writer):
    while header := await reader.read(4):
        await reader.readexactly(int.from_bytes(header))
        writer.write(b"k")
    writer.close()


async def open_link(algorithm):
    client = socket.socket()
    client.setblocking(False)
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, algorithm.encode())
    await asyncio.get_running_loop().sock_connect(client, (REFLECTED_ADDRESS, 9000))
    return await asyncio.open_connection(sock=client)


async def send_message(link, byte_count):
    reader, writer = link
    writer.write(byte_count.to_bytes(4) + bytes(byte_count))
    await reader.readexactly(1)


async def measure_bursts(algorithm, reconnects, byte_count, gap_seconds, burst_count):
    await asyncio.sleep(random.uniform(0, gap_seconds))
    links, seconds = [], []
    for _ in range(burst_count):
        if reconnects or not links:
            for _, writer in links:
                writer.close()
            links = await asyncio.gather(*(open_link(algorithm) for _ in range(LINK_COUNT)))
        for _ in range(5 * gap_seconds):
            await asyncio.gather(asyncio.sleep(0.2), *(send_message(link, 60) for link in links))
        start_time = time.monotonic()
        await asyncio.gather(*(send_message(link, byte_count) for link in links))
        seconds.append(time.monotonic() - start_time)
    third = burst_count // 3
    medians = [statistics.median(seconds[start:][:third]) for start in (0, third, 2 * third)]
    print(algorithm, f"{reconnects=}", "thirds", *(f"{item:.2f}" for item in medians), end=" ")
    print(f"slowest {max(seconds):.2f}", flush=True)


async def main():
    start_reflector()
    await asyncio.start_server(answer_messages, LOCAL_ADDRESS, 9000)
    cases = [(name, reconnects) for name in ("bbr", "cubic") for reconnects in (False, True)]
    await asyncio.gather(*(measure_bursts(*case, *map(int, sys.argv[1:])) for case in cases))


if __name__ == "__main__":
    asyncio.run(main())
