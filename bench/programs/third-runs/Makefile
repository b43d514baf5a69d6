CARGO ?= cargo
OUT ?= target
FLAGS = -O3 -Wall -Wextra -Icommon

C_JOBS = parcel-delays
CXX_JOBS = ad-attribution player-ratings
RUST_JOBS = portfolio-value package-criticality
JOBS = $(C_JOBS) $(CXX_JOBS) $(RUST_JOBS)

ad-attribution_LIBRARIES = $(shell pkg-config --cflags --libs absl_flat_hash_map absl_inlined_vector tbb)
player-ratings_LIBRARIES = -fopenmp $(patsubst -I%,-isystem %,$(shell pkg-config --cflags eigen3))

.PHONY: all $(JOBS) $(RUST_JOBS:%=$(OUT)/%)
all: $(JOBS)

$(JOBS): %: $(OUT)/%

$(C_JOBS:%=$(OUT)/%): $(OUT)/%: %.c common/job.h
	@mkdir -p $(OUT)
	$(CC) -std=gnu11 $(FLAGS) -fopenmp $< -o $@

$(CXX_JOBS:%=$(OUT)/%): $(OUT)/%: %.cpp common/job.h
	@mkdir -p $(OUT)
	$(CXX) -std=c++17 -DNDEBUG $(FLAGS) $< $($*_LIBRARIES) -o $@

$(RUST_JOBS:%=$(OUT)/%): $(OUT)/%:
	$(CARGO) install --quiet --locked --force --no-track --path $* --target-dir $(OUT)/cargo/build --root $(OUT)/cargo
	mv -f $(OUT)/cargo/bin/$* $@
