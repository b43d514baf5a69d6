CARGO ?= cargo
OUT ?= target
COMMON = ../first-runs/common
FLAGS = -O3 -Wall -Wextra -fopenmp -I$(COMMON)

C_JOBS = meter-billing
CXX_JOBS = invoice-match supplier-exposure
RUST_JOBS = churn-features citation-hits
JOBS = $(C_JOBS) $(CXX_JOBS) $(RUST_JOBS)

.PHONY: all $(JOBS)
all: $(JOBS)

$(C_JOBS):
	@mkdir -p $(OUT)
	$(CC) -std=gnu11 $(FLAGS) $@.c $(COMMON)/job.c -o $(OUT)/$@

$(CXX_JOBS):
	@mkdir -p $(OUT)
	$(CC) -O3 -c $(COMMON)/job.c -o $(OUT)/$@-job.o
	$(CXX) -std=c++17 $(FLAGS) $@.cpp $(OUT)/$@-job.o -o $(OUT)/$@

$(RUST_JOBS):
	$(CARGO) install --quiet --locked --force --no-track --path $@ --target-dir $(OUT)/cargo/build --root $(OUT)/cargo
	mv -f $(OUT)/cargo/bin/$@ $(OUT)/$@
