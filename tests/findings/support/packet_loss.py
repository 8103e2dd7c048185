"""Drops packets of the loopback connections of a job whose run directory is ./run."""

import subprocess


def read_node_pid(node):
    with open(f"run/node-{node}.pid") as pid_file:
        return int(pid_file.read())


def list_port_pairs(node, ss_options="-tnpH"):
    owner = f"pid={read_node_pid(node)},"
    lines = subprocess.check_output(["ss", ss_options], text=True).splitlines()
    return {tuple(address.rsplit(":", 1)[1] for address in line.split()[3:5])
            for line in lines if owner in line}


def list_listening_ports(node):
    return [port for port, _ in list_port_pairs(node, "-tlnpH")]


def apply_rules(hook, rules):
    chain = f"chain {hook} {{\ntype filter hook {hook} priority 0\n{''.join(rules)}}}\n"
    subprocess.run(["nft", "-f", "-"], input=f"table inet faults {{\n{chain}}}\n", text=True,
                   check=True)


def remove_rules():
    subprocess.run(["nft", "flush", "ruleset"], check=True)


def drop_packets(first_node, second_node, drops_new_connections=False):
    """Without `drops_new_connections`, a new connection can replace a stalled one."""
    peer_pairs = list_port_pairs(second_node)
    rules = [f"tcp sport {source} tcp dport {target} drop\n"
             for pair in list_port_pairs(first_node) if pair[::-1] in peer_pairs
             for source, target in (pair, pair[::-1])]
    if drops_new_connections:
        rules += [f"tcp dport {port} tcp flags == syn drop\n"
                  for node in (first_node, second_node) for port in list_listening_ports(node)]
    apply_rules("input", rules)
