"""Steps the UTC clocks of running nodes with libfaketime."""

import sysconfig
from collections.abc import Iterable

from deployment import Deployment

FAKETIME_LIBRARY = f"/usr/lib/{sysconfig.get_config_var('MULTIARCH')}/faketime/libfaketimeMT.so.1"


def set_clocks(deployment: Deployment, nodes: Iterable[str], offset_days: int) -> None:
    for node in nodes:
        (deployment.directory / "clock").write_text(f"{offset_days:+}d")
        (deployment.directory / "clock").rename(deployment.directory / f"{node}.clock")


def restart_with_fake_clocks(deployment: Deployment, nodes: Iterable[str]) -> dict[str, str]:
    """Returns the node of each role."""
    for node in nodes:
        deployment.kill_node(node)
        set_clocks(deployment, [node], 0)
        deployment.start_node(node, launcher=(
            "env", f"LD_PRELOAD={FAKETIME_LIBRARY}", f"FAKETIME_TIMESTAMP_FILE={node}.clock",
            "FAKETIME_NO_CACHE=1", "FAKETIME_DONT_FAKE_MONOTONIC=1"))
    return deployment.wait_until_synchronized()
