/* igraph's searches ask for one vertex's neighbours at a time, and each of those is a round trip. These give the same answers by sweeps and
 * gathers. The recipe has igraph call them for a graph that does not fit in the budget. */
#pragma once

#include "igraph_interface.h"

IGRAPH_BEGIN_C_DECLS

igraph_bool_t farside_is_far(const igraph_t *);

/* Any output may be null. The search for strong components may give up, and then leaves `is_done` false. */
igraph_error_t farside_components(const igraph_t *, igraph_connectedness_t, igraph_vector_int_t *membership, igraph_vector_int_t *sizes,
                                  igraph_int_t *count, igraph_bool_t *is_done);

/* Turns the vertices' degrees into their cores. A vertex that leaves lowers the degrees of its neighbours by `mode`. */
igraph_error_t farside_peel(const igraph_t *, igraph_neimode_t mode, igraph_vector_int_t *degrees);

/* The distances are infinite so far, and `stride` items apart. */
igraph_error_t farside_distances(const igraph_t *, igraph_neimode_t, igraph_int_t source, igraph_real_t *distances, igraph_int_t stride);

/* Makes a `view` in which `igraph_neighbors` finds the same by `mode`, with no random access. It serves for nothing else. `room` holds its arrays. */
igraph_error_t farside_view_in_order(const igraph_t *, igraph_neimode_t mode, igraph_t *view, igraph_vector_int_t *room);

IGRAPH_END_C_DECLS
