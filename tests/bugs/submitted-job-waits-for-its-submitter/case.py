"""A script submits the next stage in the background, and exits. The cluster has room for one reservation."""

import sys

from cluster import Cluster, text

cluster = Cluster([(host, "256MiB") for host in "ab"])
script = "farside run --local-memory 64MiB --reserve 150MiB --reserve-timeout 20s echo second has run &"
job = cluster.job("bash", "-c", script, options=["--reserve", "150MiB"])
assert job.wait() == 0
assert cluster.until(lambda status: not status["jobs"])
print(text(job))
sys.exit(0 if "second has run" in text(job) else 3)
