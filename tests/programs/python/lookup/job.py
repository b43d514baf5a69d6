"""job.py ROWS ROUNDS"""

import sys

import lookup

table = bytearray(8 * int(sys.argv[1]))
print(sum(lookup.busy.total(table) for _ in range(int(sys.argv[2]))))
