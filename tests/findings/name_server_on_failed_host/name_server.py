"""A DNS server for the names host0, host1, ..."""
import re
import socket
from hosts import get_address

server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
server.bind(("", 53))
print("ready", flush=True)
while True:
    query, client = server.recvfrom(512)
    question_end = query.index(0, 12) + 5
    match = re.fullmatch(rb"host(\d+)", query[13:13 + query[12]])
    answer = b""
    if match and query[question_end - 3] == 1:
        answer = b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4" + socket.inet_aton(get_address(int(match[1])))
    server.sendto(
        query[:2]
        + b"\x85\x80\0\1\0"
        + bytes([bool(answer)])
        + bytes(4)
        + query[12:question_end]
        + answer,
        client,
    )
