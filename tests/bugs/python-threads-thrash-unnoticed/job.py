"""So many threads take turns at random look-ups in a table that does not fit."""

import os
import random
import sys
import threading
import time

table, end = os.urandom(256 << 20), time.monotonic() + 40


def look_up() -> None:
    while time.monotonic() < end:
        table[random.randrange(len(table))]


for _ in range(int(sys.argv[1]) - 1):
    threading.Thread(target=look_up).start()
look_up()
