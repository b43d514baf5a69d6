# make [CC=...] [CXX=...] [CARGO=...] [OUT=...] JOB...   leaves each job at $(OUT)/JOB

CC       = clang-22
CXX      = clang++-22
CARGO    = cargo
CFLAGS   = -O3 -Wall -Wextra
CXXFLAGS = $(CFLAGS) -Wno-deprecated-declarations # of libstdc++ 12, in its own stable_sort
OUT      = target

C_JOBS    = bfs bitmap_bfs chained_join cores distinct_pairs edge_rank forward_star grown_rank hooking index_join kruskal ledger_chains linear_join locked_lists pair_list pivot record_sort rolling sparse_pull tag_groups triangles
CXX_JOBS  = asof_join batch_join brandes bucket_join card_totals csv_frame dijkstra filter_sort friend_lists late_orders merge_join merge_maps multimap_join neighbour_sets order_totals radix_join robin_join run_merge shard_join shard_totals shortest_paths spill_join star_join string_frame union_find url_counts volcano wide_table
RUST_JOBS = arg_sort chunked_frame communities components edge_list followers group_by hubs list_join map_join multi_join mutual_friends name_totals neighbour_means push_rank random_walks relabel sort_groups string_join tag_index tickets top_items tree_join two_steps user_visits word_groups

# Jobs always rebuild, so that a change of compiler takes effect.
.PHONY: all $(C_JOBS) $(CXX_JOBS) $(RUST_JOBS)

all: $(C_JOBS) $(CXX_JOBS) $(RUST_JOBS)

$(C_JOBS): | $(OUT)/
	$(CC) -std=c11 -fopenmp -pthread $(CFLAGS) $@/$@.c -o $(OUT)/$@

$(CXX_JOBS): | $(OUT)/
	$(CXX) -std=c++17 -fopenmp -pthread $(CXXFLAGS) $@/$@.cpp -o $(OUT)/$@

# With its bin directory on PATH, cargo does not advise adding it.
$(RUST_JOBS): export PATH := $(PATH):$(abspath $(OUT))/cargo/bin
$(RUST_JOBS):
	$(CARGO) install --quiet --locked --force --no-track --path $@ \
		--target-dir $(OUT)/cargo/$@ --root $(OUT)/cargo
	mv $(OUT)/cargo/bin/$@ $(OUT)/$@

$(OUT)/:
	mkdir -p $@
