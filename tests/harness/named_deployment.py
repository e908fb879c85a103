"""A deployment whose configuration has only host names. Its two nameservers are on the router's loopback."""

import json
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from isolated_deployment import ADDRESSES, IsolatedDeployment, build_launcher

NAMESERVERS = ("10.0.100.1", "10.0.100.2")
HOST_NAMES = {host: f"{host}.rwal.test" for host in ADDRESSES}
# Exceeds every timeout of a test, so the resolver never receives the reply.
SILENT_DELAY_SECONDS = 3600


class NamedDeployment(IsolatedDeployment):
    def start_other_services(self) -> None:
        self._lookup_delays: dict[str, float] = {}
        address_commands = [f"address add {address} dev lo" for address in NAMESERVERS]
        self._run_ip_commands("router", ["link set lo up", *address_commands])
        process = self.start_process(
            *build_launcher("router"), sys.executable, Path(__file__).with_name("nameserver.py"),
            self._write_nameserver_state(), *NAMESERVERS, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert process.stdout and process.stdout.readline(), "nameserver.py has not started"
        resolver_config = "".join(f"nameserver {address}\n" for address in NAMESERVERS)
        for name, text in {"resolv.conf": resolver_config, "nsswitch.conf": "hosts: files dns\n"}.items():
            (self.directory / name).write_text(text)
            self.run_program("mount", "--bind", name, f"/etc/{name}")

    def get_address(self, node: str) -> str:
        return super().get_address(node).replace(ADDRESSES[node], HOST_NAMES[node])

    def list_etcd_endpoints(self) -> list[str]:
        return [endpoint.replace(ADDRESSES[member], HOST_NAMES[member])
                for member, endpoint in zip(self._etcd_members, super().list_etcd_endpoints())]

    @contextmanager
    def delay_lookups(self, *targets: str, seconds: float = SILENT_DELAY_SECONDS) -> Iterator[None]:
        """Each of `targets` is a host name or the address of a nameserver."""
        previous_delays = self._lookup_delays
        self._lookup_delays = previous_delays | dict.fromkeys(targets, seconds)
        self._write_nameserver_state()
        yield
        self._lookup_delays = previous_delays
        self._write_nameserver_state()

    def _write_nameserver_state(self) -> Path:
        path = self.directory / "nameserver.new"
        addresses = {name: ADDRESSES[host] for host, name in HOST_NAMES.items()}
        path.write_text(json.dumps({"addresses": addresses, "delays": self._lookup_delays}))
        return path.replace(path.with_suffix(".json"))

    def _list_host_options(self, name: str) -> list[str]:
        return [*super()._list_host_options(name), f"--host={HOST_NAMES[name]}"]
