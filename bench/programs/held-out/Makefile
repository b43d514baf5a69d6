# make [CC=...] [CXX=...] [CARGO=...] [OUT=...] JOB...   leaves each job at $(OUT)/JOB

CC       = clang-22
CXX      = clang++-22
CARGO    = cargo
CFLAGS   = -O3 -Wall -Wextra
CXXFLAGS = $(CFLAGS)
OUT      = target

C_JOBS    = radix_join
CXX_JOBS  = components unordered_join
RUST_JOBS = csv_join window_rank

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
