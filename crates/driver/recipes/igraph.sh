src=vendor/source/igraph/src

# Every graph is indexed by a radix sort whose buckets are linked lists. A hub's list is one long chain of dependent loads,
# each a round trip. Two counting sorts give the same order, in the same memory: by both keys, and then the last edge first.
vector=$src/core/vector.c
if grep -q '^Version: 1\.0\.' PKG-INFO; then
    sed -i 's/^igraph_error_t igraph_vector_int_pair_order(/static igraph_error_t order_by_lists(/' $vector
    cat >> $vector <<'END'

static inline __attribute__((always_inline)) void order_by_counts(
        const igraph_int_t *keys, const igraph_int_t *from, igraph_int_t *to, igraph_int_t edges, igraph_int_t *ends, igraph_int_t nodes) {
    for (igraph_int_t key = 0; key <= nodes + 1; key++) ends[key] = 0;
    for (igraph_int_t edge = 0; edge < edges; edge++) ends[keys[edge] + 1]++;
    for (igraph_int_t key = 0; key < nodes; key++) ends[key + 1] += ends[key];
    if (from) {
        for (igraph_int_t at = 0; at < edges; at++) to[ends[keys[from[at]]]++] = from[at];
    } else {
        for (igraph_int_t edge = edges - 1; edge >= 0; edge--) to[ends[keys[edge]]++] = edge;
    }
}

igraph_error_t igraph_vector_int_pair_order(
        const igraph_vector_int_t *first, const igraph_vector_int_t *second, igraph_vector_int_t *order, igraph_int_t nodes) {
    igraph_int_t edges = igraph_vector_int_size(first);
    igraph_vector_int_t ends, by_second;
    IGRAPH_VECTOR_INT_INIT_FINALLY(&ends, nodes + 2);
    IGRAPH_VECTOR_INT_INIT_FINALLY(&by_second, edges);
    IGRAPH_CHECK(igraph_vector_int_resize(order, edges));
    order_by_counts(VECTOR(*second), NULL, VECTOR(by_second), edges, VECTOR(ends), nodes);
    order_by_counts(VECTOR(*first), VECTOR(by_second), VECTOR(*order), edges, VECTOR(ends), nodes);
    igraph_vector_int_destroy(&ends);
    igraph_vector_int_destroy(&by_second);
    IGRAPH_FINALLY_CLEAN(2);
    return IGRAPH_SUCCESS;
}
END
    # An edge is compared with the first one of the last vertex, which is found in the loop's own output. The edge before has that vertex too.
    sed -i 's/EDGE(i) - EDGE(VECTOR(\*res)\[idx\])/EDGE(i) - EDGE(i - 1)/' $src/graph/type_indexededgelist.c

    prpack=$src/centrality/prpack
    cp budget.hpp strong_components.hpp igraph_sweeps.* $src
    sed -i '1i #include "../../strong_components.hpp"
        s/for (int root = 0; root < num_vs; ++root) {/num_comps = farside::Components(num_vs, bg->num_es, bg->tails, bg->heads).list(decoding, cs1 + num_vs - 1);\
        for (int root = num_comps ? num_vs : 0; root < num_vs; ++root) {/' $prpack/prpack_preprocessed_scc_graph.cpp
    # One loop over all vertices. The governor acts between the iterations of a nest, and one component may be most of the graph.
    sed -zEi 's/for \(int comp_i = 0;[^{]*\{[^{]*i < end_i; \+\+i\) \{/{ int comp_i = 0, start_i = 0, end_i = 0;\
        for (int i = 0; i < num_vs; ++i) {\
            if (i == end_i) start_i = i, end_i = ++comp_i != num_comps ? divisions[comp_i] : num_vs;/g' $prpack/prpack_preprocessed_scc_graph.cpp
    # Long turns let each thread stream its own edges. The turns are a race either way.
    sed -i 's/schedule(dynamic, 64)/schedule(guided, 64)/' $prpack/prpack_solver.cpp

    # Errors name their lines, so these edits add none.
    sed -i 's|centrality/coreness.c|& igraph_sweeps.cpp|' $src/CMakeLists.txt
    edit() { sed -i "/^#include/s/igraph_interface.h/igraph_sweeps.h/; $2" "$src/$1"; }
    try() {
        echo "if (farside_is_far(graph)) { igraph_bool_t is_done;" \
            "IGRAPH_CHECK(farside_components(graph, IGRAPH_$1, membership, csize, no, \&is_done)); if (is_done) return IGRAPH_SUCCESS; }"
    }
    edit connectivity/components.c "0,/IGRAPH_BITSET_INIT_FINALLY(&already_added, no_of_nodes);/s//$(try WEAK) &/
        0,/IGRAPH_VECTOR_INT_INIT_FINALLY(&next_nei, no_of_nodes);/s//$(try STRONG) &/"
    edit centrality/coreness.c 's/vert = IGRAPH_CALLOC/if (farside_is_far(graph)) {'\
' IGRAPH_CHECK(igraph_degree(graph, cores, igraph_vss_all(), mode, IGRAPH_LOOPS)); return farside_peel(graph, omode, cores); } &/'
    edit paths/unweighted.c '/^igraph_error_t igraph_i_distances_unweighted_cutoff/,/^}/s/no_of_from = IGRAPH_VIT_SIZE(fromvit);/&'\
' if (farside_is_far(graph) \&\& cutoff < 0 \&\& igraph_vs_is_all(\&to)) {'\
' IGRAPH_CHECK(igraph_matrix_resize(res, no_of_from, no_of_nodes)); igraph_matrix_fill(res, IGRAPH_INFINITY);'\
' for (i = 0; i < no_of_from; i++, IGRAPH_VIT_NEXT(fromvit)) { IGRAPH_ALLOW_INTERRUPTION();'\
' IGRAPH_CHECK(farside_distances(graph, mode, IGRAPH_VIT_GET(fromvit), \&MATRIX(*res, i, 0), no_of_from)); }'\
' igraph_vit_destroy(\&fromvit); IGRAPH_FINALLY_CLEAN(1); return IGRAPH_SUCCESS; }/'
    edit graph/adjlist.c '/^igraph_error_t igraph_adjlist_init(/,/^}/ {
        s/igraph_bool_t has_loops = false;/& igraph_t view; igraph_vector_int_t room; IGRAPH_VECTOR_INT_INIT_FINALLY(\&room, 0);/
        s/igraph_bool_t has_multiple = false;/& IGRAPH_CHECK(farside_view_in_order(graph, mode, \&view, \&room));/
        s/(igraph_neighbors(graph,/(igraph_neighbors(\&view,/
        s/igraph_vector_int_destroy(&degrees);/igraph_vector_int_destroy(\&room); IGRAPH_FINALLY_CLEAN(1); &/
    }'
fi

# Tuning inlines across files by itself. Without these features, the build would lack what the wheel has.
export IGRAPH_CMAKE_EXTRA_ARGS="-DIGRAPH_ENABLE_LTO=OFF -DIGRAPH_GRAPHML_SUPPORT=ON -DIGRAPH_OPENMP_SUPPORT=ON"
LDFLAGS=-fopenmp python -m pip install --no-deps --no-cache-dir --target installed .
cd installed && cp --parents "$@" "$OUT"
