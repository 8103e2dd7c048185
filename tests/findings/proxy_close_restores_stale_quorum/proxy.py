"""Usage: proxy.py PORT. Forwards each connection that is redirected to PORT to its original
destination, which is on this host. It keeps the source port if KEEPS_SOURCE_PORT is set.
"""
import asyncio
import contextlib
import os
import socket
import struct
import sys

SO_ORIGINAL_DST = 80


async def copy_stream(reader, writer):
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while data := await reader.read(65536):
            writer.write(data)
            await writer.drain()


async def forward_connection(reader, writer):
    destination = writer.get_extra_info("socket").getsockopt(socket.SOL_IP, SO_ORIGINAL_DST, 16)
    port, address = struct.unpack("!2xH4s8x", destination)
    source_port = writer.get_extra_info("peername")[1] if "KEEPS_SOURCE_PORT" in os.environ else 0
    with contextlib.closing(writer), contextlib.suppress(OSError):
        node_reader, node_writer = await asyncio.open_connection(
            socket.inet_ntoa(address), port,
            local_addr=("0.0.0.0", source_port) if source_port else None)
        await asyncio.gather(copy_stream(reader, node_writer), copy_stream(node_reader, writer))


async def run_proxy():
    server = await asyncio.start_server(forward_connection, "0.0.0.0", int(sys.argv[1]))
    print("listening", flush=True)
    await server.serve_forever()


asyncio.run(run_proxy())
