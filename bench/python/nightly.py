# mypy: disable-error-code="import-not-found, import-untyped"
"""Short, ordinary nightly jobs on skewed keys: `nightly.py --mb N JOB [STEP...]`.

Prints a digest of each step's answer. Each step's seconds go to standard error. The steps share only their input.
"""

import argparse
import os
import sys
import tempfile
import time
import zlib
from collections.abc import Callable
from typing import Any

os.environ["OPENBLAS_NUM_THREADS"] = "1"
import numpy as np

CHUNK = 1 << 18
Steps = dict[str, Callable[[], Any]]


def skewed(count: int, limit: int, kind: str = "i8") -> Any:
    """A tenth of the draws go to a hundredth of the keys, and those lie all over the range."""
    array = np.empty(count, kind)
    for start in range(0, count, CHUNK):
        array[start : start + CHUNK] = (rng.random(min(CHUNK, count - start)) ** 2 * limit).astype("i8") * 2654435761 % limit
    return array


def events(size: int) -> Steps:
    """A day's events of many users are cleaned, looked up and summed."""
    import pandas as pd

    count = size // 110
    users = count // 3
    columns = {"user": skewed(count, users) * 4001, "at": rng.integers(0, 86_400_000, count), "cents": rng.integers(1, 9000, count)}
    frame = pd.DataFrame(columns, copy=False)
    people = pd.DataFrame({"user": np.arange(users) * 2654435761 % users * 4001, "region": rng.integers(0, 200, users)})
    return {
        "merge": lambda: frame.merge(people, "left", on="user").groupby("region")["cents"].mean(),
        "groups": lambda: frame.groupby("user")["cents"].agg(["sum", "mean", "max"]),
        "count": lambda: frame.groupby(["user", frame["at"] // 3_600_000])["cents"].count(),
        "drop_duplicates": lambda: frame.drop_duplicates(["user", "cents"], keep="last"),
        "isin": lambda: frame[frame["user"].isin(people["user"][::2])],
        "map": lambda: frame["user"].map(people.set_index("user")["region"]),
        "value_counts": lambda: frame["user"].value_counts(),
        "sort_values": lambda: frame.sort_values(["user", "at"]),
        "diff": lambda: frame.groupby("user")["at"].diff(),
        "cumcount": lambda: frame.groupby("user").cumcount(),
        "nunique": lambda: frame.groupby("user")["cents"].nunique(),
        "idxmax": lambda: frame.loc[frame.groupby("user")["at"].idxmax()],
        "quantile": lambda: frame.groupby(frame["user"] % 100_003)["cents"].quantile(0.9),
        "pivot": lambda: frame.pivot_table("cents", "user", frame["at"] % 4, "sum", fill_value=0),
        "asof": lambda: pd.merge_asof(frame.assign(at=frame.index), frame[::2].assign(at=frame.index[::2]), on="at", by="user"),
    }


def text(size: int) -> Steps:
    """Orders name their customers by text."""
    import pandas as pd
    import pyarrow as pa
    import pyarrow.compute as pc

    def names(numbers: Any) -> Any:
        parts = [pa.array(numbers[start : start + CHUNK] * 4001).cast("str") for start in range(0, len(numbers), CHUNK)]
        return pa.chunked_array([pc.binary_join_element_wise("user", part, "-") for part in parts]).to_pandas()

    count = size // 130
    users = count // 5
    orders = pd.DataFrame({"user": names(skewed(count, users)), "cents": rng.integers(1, 9000, count)})
    people = pd.DataFrame({"user": names(np.arange(users) * 2654435761 % users), "region": rng.integers(0, 200, users)})
    return {
        "merge": lambda: orders.merge(people, on="user")["region"],
        "groups": lambda: orders.groupby("user")["cents"].sum(),
        "drop_duplicates": lambda: orders.drop_duplicates("user")["cents"],
        "isin": lambda: orders["user"].isin(people["user"][: users // 2]),
        "value_counts": lambda: orders["user"].value_counts(),
        "nunique": lambda: orders["user"].nunique(),
        "reorder": lambda: orders.sort_values("cents")["user"].str.len(),
        "sort_values": lambda: orders.sort_values("user")["cents"],
    }


def arrays(size: int) -> Steps:
    """Keys are numbered, ordered and looked up in numpy."""
    count = size // 64
    keys, amounts = skewed(count, count // 2), rng.random(count)
    return {
        "argsort": lambda: amounts[np.argsort(keys, kind="stable")],
        "inverse": lambda: np.unique(keys, return_inverse=True)[1],
        "searchsorted": lambda: np.unique(keys).searchsorted(keys[::4]),
        "isin": lambda: np.isin(keys * 4001, keys[::8] * 4001),
        "top": lambda: np.sort(amounts[np.argpartition(amounts, -1000)[-1000:]]),
        "percentile": lambda: np.percentile(amounts, [50, 99]),
        "bincount": lambda: np.bincount(keys, amounts)[keys],
        "column": lambda: amounts.reshape(-1, 2)[keys, 1],
    }


def matrix(size: int) -> Steps:
    """Unsorted edges become a sparse matrix."""
    from scipy import sparse
    from scipy.sparse import csgraph

    count = size // 48
    vertices = count // 4
    ends = rng.integers(0, vertices, count, "i4"), skewed(count, vertices, "i4")
    links = sparse.csr_array((np.ones(count), ends), shape=(vertices, vertices))
    return {
        "components": lambda: np.bincount(csgraph.connected_components(links, directed=False)[1]),
        "hubs": lambda: links @ (links.T @ np.ones(vertices)),
        "symmetric": lambda: (links + links.T).indices,
        "reach": lambda: csgraph.breadth_first_order(links, ends[0][0], return_predecessors=False),
        "strong": lambda: csgraph.connected_components(links, connection="strong")[1],
        "distances": lambda: csgraph.dijkstra(links, indices=ends[0][0]),
    }


def graph(size: int) -> Steps:
    """igraph reads unsorted edges, and scores their vertices."""
    import igraph
    import pyarrow as pa
    from pyarrow import csv

    count = size // 68
    vertices = count // 16
    with tempfile.NamedTemporaryFile() as file:
        for _ in range(count // CHUNK):
            edges = pa.table({"from": rng.integers(0, vertices, CHUNK), "to": skewed(CHUNK, vertices)})
            csv.write_csv(edges, file, csv.WriteOptions(include_header=False, delimiter=" "))
        file.flush()
        links = igraph.Graph.Read_Edgelist(file.name)
    return {
        "degrees": lambda: links.degree(loops=False),
        "components": lambda: links.connected_components("weak").membership,
        "cores": lambda: links.coreness(),
        "distances": lambda: links.distances(0),
        "strong": lambda: links.connected_components().membership,
        "simplify": lambda: links.simplify().ecount(),
    }


def digest(answer: Any) -> list[int]:
    columns = [column for _, column in answer.items()] if hasattr(answer, "columns") else [answer]
    return [zlib.crc32(np.ascontiguousarray(column)) for column in columns]


def timed(name: str, work: Callable[[], Any]) -> Any:
    start = time.monotonic()
    answer = work()
    print(f"step {name} {time.monotonic() - start:.2f}", file=sys.stderr, flush=True)
    return answer


jobs = {job.__name__: job for job in (events, text, arrays, matrix, graph)}
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--mb", type=int, default=4096, help="the peak with all memory local, roughly")
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("job", choices=jobs)
parser.add_argument("steps", nargs="*", help="all by default")
arguments = parser.parse_args()
rng = np.random.default_rng(arguments.seed)
steps = timed("input", lambda: jobs[arguments.job](arguments.mb << 20))
for step in arguments.steps or steps:
    print(step, *digest(timed(step, steps[step])), flush=True)
