"""Slow links. Each context manager injects its fault on entry and removes it on exit."""

import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from isolated_deployment import IsolatedDeployment, build_launcher


class SlowLinkDeployment(IsolatedDeployment):
    @contextmanager
    def delay_link(self, node: str, seconds: float = 0.02) -> Iterator[None]:
        """Delays what `node` sends."""
        process = self.start_process(
            *build_launcher(node), sys.executable, Path(__file__).with_name("delay_packets.py"),
            self.addresses[node], str(seconds), stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert process.stdout and process.stdout.readline(), "cannot create a device with /dev/net/tun"
        yield
        process.communicate()
        assert process.returncode == 0, f"the delay of {node=} ended with exit_status={process.returncode}"

    @contextmanager
    def lose_packets(self, node: str, percent: int = 3) -> Iterator[None]:
        """Drops packets to and from `node` in the router, so that the sender gets no error."""
        rules = "".join(f"ip {field} {self.addresses[node]} numgen random mod 100 < {percent} drop;"
                        for field in ("saddr", "daddr"))
        chain = f"chain forward {{ type filter hook forward priority 0; {rules} }}"
        self.run_on_host("router", f"nft 'table ip loss_{node} {{ {chain}; }}'")
        yield
        self.run_on_host("router", f"nft delete table ip loss_{node}")

    @contextmanager
    def limit_link(self, node: str, send_rate: int, receive_rate: int) -> Iterator[None]:
        """The rates are in bytes per second."""
        devices = ((node, "eth0", send_rate), ("router", node, receive_rate))
        for host, device, rate in devices:
            self.run_on_host(host, f"tc qdisc add dev {device} root tbf rate {rate}bps burst 64k latency 5ms")
        yield
        for host, device, _ in devices:
            self.run_on_host(host, f"tc qdisc delete dev {device} root")


class JumboFrameDeployment(SlowLinkDeployment):
    """Has few enough packets that `delay_link` does not limit the bandwidth."""

    def _create_hosts(self) -> None:
        super()._create_hosts()
        for host in (*self.nodes, "client"):
            self.run_on_host("router", f"ip link set {host} mtu 60000")
            self.run_on_host(host, "ip link set eth0 mtu 60000")
