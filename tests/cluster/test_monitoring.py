import json
import re
import socket
import ssl
import subprocess
from contextlib import closing
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from urllib.parse import urlencode

import pytest

from balance_engine import BalanceInstance
from certificates import remove_certificate
from deployment import BASE_PORT, NODES, SERVICE_PORT, SOURCE_DIRECTORY, wait_until

MONITORING_DIRECTORY = SOURCE_DIRECTORY / "packaging/monitoring"
RULES_PATH = MONITORING_DIRECTORY / "alerts.yml"
METRICS_PORTS = [BASE_PORT + 1, BASE_PORT + 3, BASE_PORT + 5]


def get_response(path, port=METRICS_PORTS[0], context=None):
    host = f"127.0.0.1:{port}"
    with closing(HTTPSConnection(host, context=context) if context else HTTPConnection(host)) as connection:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.read().decode()


def query_values(expression):
    status, body = get_response("/api/v1/query?" + urlencode({"query": expression}), SERVICE_PORT)
    return [sample["value"][1] for sample in json.loads(body)["data"]["result"]] if status == 200 else []


def issue_read_certificate(deployment, log_name):
    directory = deployment.directory / "cluster/certs"
    remove_certificate(deployment, "monitor")
    subprocess.check_call([deployment.executable, "certs", "issue", f"--directory={directory}",
                           "--role=read", "--name=monitor", f"--log-name={log_name}"])
    return {"ca_file": f"{directory}/ca.crt", "cert_file": f"{directory}/monitor.crt",
            "key_file": f"{directory}/monitor.key"}


def test_each_alert_fires_in_a_rule_test_and_has_instructions():
    test_path = MONITORING_DIRECTORY / "alerts_test.yml"
    subprocess.check_call(["promtool", "test", "rules", test_path])
    alerts = set(re.findall(r"Rwal\w+", RULES_PATH.read_text()))
    for path in (test_path, SOURCE_DIRECTORY / "docs/monitoring.md"):
        assert set(re.findall(r"Rwal\w+", path.read_text())) == alerts, path


def test_node_without_a_primary_is_live_but_not_ready(deployment):
    deployment.start_cluster()
    for request in (b"", b"\x00\xff\r\n\r\n", b"GET /" + b"x" * 10_000):
        with socket.create_connection(("127.0.0.1", METRICS_PORTS[0])) as connection:
            connection.sendall(request)
            wait_until(lambda: get_response("/readyz")[0] == 200)
    assert get_response("/other")[0] == 404
    subprocess.run(["promtool", "check", "metrics"], input=get_response("/metrics")[1], text=True, check=True)
    deployment.kill_node("n2")
    deployment.kill_node("n3")
    wait_until(lambda: get_response("/readyz")[0] == 503)
    assert get_response("/livez")[0] == 200


def test_primary_without_a_standby_is_not_ready_but_serves_reads(deployment):
    deployment.start_cluster()
    nodes = deployment.wait_until_synchronized()
    port = METRICS_PORTS[NODES.index(nodes["primary"])]
    deployment.append_records(["a"])
    deployment.kill_node(nodes["spare"])
    deployment.wait_for_status(lambda status: not status["can_fail_over"])
    deployment.kill_node(nodes["standby"])
    wait_until(lambda: get_response("/readyz", port)[0] == 503)
    assert deployment.read_records("--to=1") == ["a"]
    deployment.start_node(nodes["standby"])
    wait_until(lambda: get_response("/readyz", port)[0] == 200)


def test_tls_requires_a_certificate_of_this_log(deployment):
    deployment.start_cluster("--tls")
    context = ssl.create_default_context(cafile=deployment.directory / "cluster/certs/ca.crt")
    for unauthenticated_context in (None, context):
        with pytest.raises((OSError, HTTPException)):
            get_response("/metrics", context=unauthenticated_context)
    for log_name, expected_status in (("other", 403), ("default", 200)):
        paths = issue_read_certificate(deployment, log_name)
        context.load_cert_chain(paths["cert_file"], paths["key_file"])
        assert get_response("/metrics", context=context)[0] == expected_status


def test_prometheus_has_data_for_each_panel_and_alert(deployment):
    deployment.start_cluster("--tls")
    job = {"job_name": "rwal", "scrape_interval": "1s", "scheme": "https",
           "tls_config": issue_read_certificate(deployment, "default"),
           "static_configs": [{"targets": [f"127.0.0.1:{port}" for port in METRICS_PORTS]}]}
    config = {"rule_files": [str(RULES_PATH)], "scrape_configs": [job]}
    (deployment.directory / "prometheus.yml").write_text(json.dumps(config))
    deployment.start_process("prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=tsdb",
                             f"--web.listen-address=127.0.0.1:{SERVICE_PORT}")
    deployment.append_records(["record"] * 7)
    deployment.run_command("checkpoint", '--consumer=a"b\\c', "--lsn=5")
    wait_until(lambda: query_values("sum(rwal_confirmed_commits_total)") == ["7"])
    wait_until(lambda: query_values(r'max(rwal_consumer_lsn{consumer="a\"b\\c"})') == ["5"])
    wait_until(lambda: query_values("sum(rwal_batch_commits_sum)") == ["7"])
    assert query_values('sum(rwal_batch_commits_count) - sum(rwal_batch_commits_bucket{le="8"})') == ["0"]
    wait_until(lambda: query_values('count(rwal_stage_latency_seconds_sum{stage=~"flush_.*"} > 0)') == ["6"])
    wait_until(lambda: query_values('abs(sum(rwal_stage_latency_seconds_sum{stage=~"sequencing|replication"})'
                                    " / sum(rwal_commit_latency_seconds_sum) - 1) < bool 1e-6") == ["1"])
    BalanceInstance(deployment, 'x"y', thread_count=0)
    wait_until(lambda: query_values(r'rwal_engine_lag_commits{engine_instance="x\"y"}') == ["0"])

    panels = json.loads((MONITORING_DIRECTORY / "dashboard.json").read_text())["panels"]
    expressions = [re.sub(r"\$__(rate_interval|range)", "1m", target["expr"]).replace("$job", "rwal")
                   for panel in panels for target in panel["targets"]]
    for expression in expressions + re.findall(r"rwal_\w+", RULES_PATH.read_text()):
        print(f"querying {expression}")
        wait_until(lambda: query_values(expression))
