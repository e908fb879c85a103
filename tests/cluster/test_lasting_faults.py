"""Commits continue while one disk or one etcd endpoint stays faulty."""

import json
import re
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from deployment import has_problem
from node_faults import pause_process


class RejectingHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_error(403)


def set_etcd_endpoints(deployment, endpoints):
    text, count = re.subn(r"endpoints = \[[^]]*]", f"endpoints = {json.dumps(endpoints)}",
                          deployment.config_path.read_text())
    assert count == 1
    deployment.config_path.write_text(text)


def test_etcd_request_continues_after_a_rejecting_endpoint(deployment):
    deployment.start_cluster("--set=failure_timeout=2s")
    deployment.wait_until_synchronized()
    with ThreadingHTTPServer(("127.0.0.1", 0), RejectingHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        endpoints = [f"http://127.0.0.1:{server.server_port}", *deployment.list_etcd_endpoints()]
        try:
            set_etcd_endpoints(deployment, endpoints)
            assert "nothing was changed" in deployment.run_command("etcd", "rebuild")
            set_etcd_endpoints(deployment, endpoints[:1])
            assert "permission_denied" in deployment.run_command("etcd", "rebuild", expected_status=1)
        finally:
            server.shutdown()


def test_standby_is_removed_only_while_the_spare_can_flush(deployment):
    deployment.start_cluster("--set=failure_timeout=2s")
    roles = deployment.wait_until_synchronized()
    deployment.inject_fault(roles["spare"], "--stall=1h")
    deployment.wait_for_status(lambda status: has_problem(status, "a flush has been pending"))
    deployment.append_records(["before"])
    assert "rack_count=1" in deployment.run_command(
        "node", "remove", f"--node={roles['standby']}", expected_status=1)
    deployment.append_records(["during"])
    deployment.kill_node(roles["spare"])
    deployment.start_node(roles["spare"])
    deployment.wait_until_synchronized()
    deployment.run_command("node", "remove", f"--node={roles['standby']}")
    deployment.append_records(["after"])
    assert deployment.read_records() == ["before", "during", "after"]


def test_failed_etcd_member_clears_can_fail_over_until_it_returns(deployment):
    deployment.start_cluster("--etcd-members=3", "--set=failure_timeout=2s")
    with pause_process(deployment, "etcd1"):
        endpoint = deployment.list_etcd_endpoints()[0]
        deployment.wait_for_status(lambda status: has_problem(status, f"etcd endpoints {endpoint} fail")
                                   and has_problem(status, "reports etcd_endpoint_failing")
                                   and not status["can_fail_over"])
        deployment.append_records(["during"])
    deployment.wait_for_status(lambda status: status["can_fail_over"] and not has_problem(status, "etcd"))
