"""The query of bench/jobs/join in DuckDB. Each step is a process of its own, and prints its figures as JSON.

    duckdb_join.py FOLDER THREADS generate MB SEED | in-memory | spilling CAP_MIB

The tables have the row counts, column widths and distributions of jobs/common/src/sales.rs, from DuckDB's own hash.
"""

import json
import re
import sys
import time
from pathlib import Path

import duckdb

BYTES_PER_ORDER = 134
ITEMS_PER_ORDER = 5
ORDERS_PER_CUSTOMER = 4

# The ten best customers and a digest of every group, as the job reports them.
QUERY = """
    SELECT max_by(customer, (revenue, -customer::BIGINT), 10), bit_xor(hash(customer, revenue))
    FROM (
        SELECT customer, sum(price * quantity * rate) AS revenue
        FROM items JOIN orders ON order_key = key
        GROUP BY customer
    )
"""


def generate(database, mb, seed):
    orders = (mb << 20) // BYTES_PER_ORDER
    database.execute(f"""
        CREATE MACRO bits(stream, position) AS hash(xor(position::UBIGINT, hash({seed * 8}::UBIGINT + stream)));
        CREATE MACRO zipf(uniform) AS
            floor(pow(1 + uniform * ({orders**0.1} - 1), 10))::UBIGINT * 2654435761::UBIGINT % {orders};
        CREATE TABLE orders AS SELECT
            bits(0, range) AS key,
            (bits(1, range) % {orders // ORDERS_PER_CUSTOMER})::UINTEGER AS customer,
            (100 - bits(2, range) % 30)::UINTEGER AS rate
        FROM range({orders});
        CREATE TABLE items AS SELECT
            bits(0, zipf(bits(3, range) / pow(2, 64))) AS order_key,
            (1 + bits(4, range) % 10000)::UINTEGER AS price,
            (1 + bits(5, range) % 20)::UINTEGER AS quantity
        FROM range({orders * ITEMS_PER_ORDER});
    """)
    return {}


def query(database):
    start = time.monotonic()
    answer = database.execute(QUERY).fetchall()
    seconds = time.monotonic() - start
    peak_kib = int(re.search(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())[1])
    return {"seconds": seconds, "peak_mib": peak_kib / 1024, "answer": str(answer)}


def main(folder, threads, step, *numbers):
    file = Path(folder) / "sales.duckdb"
    settings = {"threads": threads, "temp_directory": f"{folder}/spill", "preserve_insertion_order": False}
    if step == "spilling":
        settings["memory_limit"] = f"{numbers[0]}MiB"
    with duckdb.connect(":memory:" if step == "in-memory" else file, config=settings) as database:
        database.execute("SET enable_progress_bar = false")
        if step == "generate":
            return generate(database, *map(int, numbers))
        if step == "in-memory":
            quoted = str(file).replace("'", "''")
            database.execute(f"""
                ATTACH '{quoted}' AS stored (READ_ONLY);
                CREATE TABLE orders AS FROM stored.orders;
                CREATE TABLE items AS FROM stored.items;
                DETACH stored;
            """)
        return query(database)


if __name__ == "__main__":
    try:
        print(json.dumps(main(*sys.argv[1:])))
    except duckdb.Error as error:
        sys.exit(str(error).splitlines()[0])
