# mypy: disable-error-code="import-not-found, import-untyped"
"""Drives igraph's construction, scores and searches, and prints a digest of each answer."""

import os
import random
import tempfile
import zlib

import igraph

VERTICES = 1 << 17
random.seed(1)
os.environ["FARSIDE_TRAINING_BUDGET"] = "1"


def show(name: str, answer: object) -> None:
    print(name, zlib.crc32(repr(answer).encode()))


with tempfile.NamedTemporaryFile("w") as file:
    file.writelines(f"{random.randrange(VERTICES)} {random.randrange(VERTICES)}\n" for _ in range(4 * VERTICES))
    file.flush()
    for directed in True, False:
        graph = igraph.Graph.Read_Edgelist(file.name, directed)
        show("pagerank", graph.pagerank())
        show("degrees", [graph.degree(), graph.strength(weights=range(graph.ecount()))])
        show("components", [graph.connected_components(mode).membership for mode in ("weak", "strong")])
        show("searches", [graph.bfs(0), graph.distances(0)])
        show("cores", graph.coreness())
        show("triangles", graph.transitivity_undirected())
        show("simplify", graph.simplify().ecount())
sparse = [igraph.Graph.Erdos_Renyi(300, m=edges, directed=True, loops=True) for edges in range(0, 3000, 10)]
show("ranks in many components", [graph.pagerank() for graph in [*sparse, igraph.Graph.Lattice([60, 60]), igraph.Graph.Ring(999, True)]])
show("order of parallel edges", igraph.Graph([(random.randrange(9), random.randrange(9)) for _ in range(200)]).get_inclist())
if "FARSIDE_PROFILE" not in os.environ:
    for size in range(1, 200):
        graph = igraph.Graph(size, [random.choices(range(size), k=2) for _ in range(size * (size % 7) // 2)], directed=size % 3 > 0)
        show("many components", [graph.connected_components(mode).membership for mode in ("weak", "strong")])
        for mode in "in", "out", "all":
            show(f"{mode} neighbours", [graph.coreness(mode), graph.distances([size // 2, 0], mode=mode), graph.closeness(mode=mode)])
