# mypy: disable-error-code="import-not-found, import-untyped"
"""Drives scipy's sparse matrices and graph searches, and prints a digest of each answer."""

import os
import zlib
from typing import Any

import numpy as np
from scipy import sparse
from scipy.sparse import csgraph

VERTICES = 1 << 18
rng = np.random.default_rng(1)


def show(name: str, *answers: Any) -> None:
    arrays = [array for it in answers for array in ([it.data, it.indices] if sparse.issparse(it) else [np.asarray(it)])]
    forms = [*map(type, answers), *((array.dtype.char, array.shape, array.flags.num) for array in arrays)]
    print(name, zlib.crc32(repr(forms).encode() + b"".join(array.tobytes() for array in arrays)))


# The loops for other types of values and indices take their plans from these.
ends = rng.integers(0, VERTICES, (2, 8 * VERTICES), np.int32)
edges = sparse.coo_matrix((rng.random(ends.shape[1]), tuple(ends)), shape=(VERTICES, VERTICES))
rows, vector, order = edges.tocsr(), rng.random(VERTICES), rng.permutation(VERTICES)
columns = rows.tocsc()
show("conversions", rows, columns)
show("products with a vector", rows @ vector, columns @ vector, edges @ vector)
vectors = rng.random((VERTICES, 4))
show("products with vectors", rows @ vectors, columns @ vectors)
show("selections", rows[order], rows[:, order], rows[order, order[::-1]])
show("product", rows[: VERTICES // 8] @ rows)
show("components", *(csgraph.connected_components(rows, connection=kind)[1] for kind in ("weak", "strong")))
show("searches", *(csgraph.breadth_first_order(rows, 0, directed)[0] for directed in (True, False)))
show("spanning tree", csgraph.minimum_spanning_tree(rows))
if "FARSIDE_PROFILE" not in os.environ:
    for size in range(1, 400, 3):
        ends = rng.integers(0, size, (2, size * (size % 7) // 2), np.int32)
        graph = sparse.csr_matrix((rng.random(ends.shape[1]), tuple(ends)), shape=(size, size))
        show("many components", *csgraph.connected_components(graph))
    for kind in "f4", "f8", "c16":
        dense = rng.choice([np.nan, -np.nan, np.inf, -np.inf, 0.1, *[0] * 40], (40, 40)).astype(kind)
        for matrix in sparse.csr_array(dense), sparse.csc_array(dense), sparse.coo_array(dense):
            show(f"products of NaNs {kind}", matrix @ dense, (matrix @ matrix).tocsr(), *(matrix @ row for row in dense))
