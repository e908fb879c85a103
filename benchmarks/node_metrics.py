"""Reads the Prometheus metrics of the nodes that `rwal dev` has started."""

import ssl
import time
import tomllib
import urllib.request
from pathlib import Path

SCRAPE_TIMEOUT_SECONDS = 10
PREWRITING_POLL_SECONDS = 0.25


def read_node_metrics(config_path: Path, node: str) -> dict[str, float]:
    """Returns the value of each series, by its name and labels as the node prints them."""
    config = tomllib.loads(config_path.read_text())
    context = None
    if tls := config.get("client", {}).get("tls"):
        context = ssl.create_default_context(cafile=config_path.parent / tls["ca_file"])
        context.load_cert_chain(*(config_path.parent / tls[key] for key in ("certificate_file", "key_file")))
    url = f"{'https' if tls else 'http'}://{config['nodes'][node]['metrics_address']}/metrics"
    with urllib.request.urlopen(url, timeout=SCRAPE_TIMEOUT_SECONDS, context=context) as response:
        lines = [line.rpartition(" ") for line in response.read().decode().splitlines()]
    return {series: float(value) for series, _, value in lines if series and not series.startswith("#")}


def wait_for_volume_prewriting(config_path: Path, nodes: list[str]) -> None:
    """A new volume prewrites its first gigabyte in the background, as the initial log does its budget."""
    previous_totals: list[float] = []
    name = "rwal_volume_prewritten_bytes_total"
    while previous_totals != (totals := [read_node_metrics(config_path, node)[name] for node in nodes]):
        previous_totals = totals
        time.sleep(PREWRITING_POLL_SECONDS)


def summarize_volume_writes(first: dict[str, float], last: dict[str, float]) -> dict[str, float]:
    """Compares two results of `read_node_metrics`. Returns nothing if the volume has stored no batch."""
    written_bytes, prewritten_bytes, appended_bytes = (
        last.get(name, 0) - first.get(name, 0)
        for name in (f"rwal_volume_{kind}_bytes_total" for kind in ("written", "prewritten", "appended")))
    if appended_bytes <= 0:
        return {}
    return {"volume_appended_bytes": appended_bytes, "volume_prewritten_bytes": prewritten_bytes,
            "disk_writes_per_stored_byte": round(written_bytes / appended_bytes, 3)}
