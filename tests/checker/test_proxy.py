"""The proxy must catch up after a delay, and say that there was one. See journal/bugs/checkers-proxy-jams.md."""

import os
import socket
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from pathlib import Path

from checker import diagnosis, relay
from checker.network import Network

CALLS = 100
# Calls the port so many times, says so, and keeps the connections until its input ends.
CALLER = f"""
import socket, sys
calls = [socket.create_connection(("127.0.0.1", int(sys.argv[1]))) for _ in range({CALLS})]
print(flush=True)
sys.stdin.read()
"""


class ProxyTest(unittest.TestCase):
    def setUp(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        relay.build(folder)
        self.named, self.looks = {}, 0
        self.network = Network(self.named_pids, folder)
        self.addCleanup(self.network.close)

    def named_pids(self):
        self.looks += 1
        return self.named

    def stall(self):
        """Holds the proxy until the event that it returns is set."""
        is_stalled, may_go_on = threading.Event(), threading.Event()
        self.network.loop.call_soon_threadsafe(lambda: (is_stalled.set(), may_go_on.wait()))
        self.addCleanup(may_go_on.set)
        is_stalled.wait()
        return may_go_on

    def test_one_look_at_the_processes_names_all_callers_that_came_during_a_stall(self):
        server = self.enterContext(socket.create_server(("127.0.0.1", 0), backlog=2 * CALLS))
        server.settimeout(120)
        self.network.forward(("127.0.0.1", 0), server.getsockname(), "lender0")
        port = self.network.listeners["127.0.0.1", 0].sockets[0].getsockname()[1]
        may_go_on = self.stall()
        for name in "unnamed", "lender1":
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            caller = self.enterContext(subprocess.Popen([sys.executable, "-c", CALLER, str(port)], **pipes))
            caller.stdout.readline()
            self.named = {name: caller.pid}
        may_go_on.set()

        for _ in range(2 * CALLS):
            self.enterContext(server.accept()[0])

        names = sorted(connection.nodes[0] for connection in self.network.connections)
        self.assertEqual(names, ["job"] * CALLS + ["lender1"] * CALLS)
        self.assertLess(self.looks, CALLS // 10)

    def test_vitals_show_a_proxy_that_is_still_stalled(self):
        self.stall()
        vitals = diagnosis.Vitals(self.network.loop)
        # It has asked the proxy by the time that it notes the load.
        vitals.load = -1
        while vitals.load < 0:
            time.sleep(0.1)
        vitals.stop()
        self.assertGreaterEqual(vitals.proxy_delay_seconds, diagnosis.PERIOD_SECONDS)

    def test_nodes_do_not_inherit_the_checkers_priority(self):
        script = "import subprocess; from checker import priority; priority.raise_for_main_thread(); subprocess.run('nice')"
        niceness = subprocess.check_output([sys.executable, "-c", script], cwd=Path(__file__).parent)
        self.assertGreaterEqual(int(niceness), min(0, os.nice(0)))


if __name__ == "__main__":
    unittest.main()
