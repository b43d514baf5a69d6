OUT ?= target
CXXFLAGS = -std=c++11 -O3 -Wall -fopenmp
GAP_REPOSITORY ?= https://github.com/sbeamer/gapbs
GAP_COMMIT = 941462c7c42e786e4e006a9211b0576ef78d23f7
JOBS = bc bfs cc pr_spmv sssp tc

.PHONY: all $(JOBS)
all: $(JOBS)

$(JOBS): $(OUT)/gapbs/src
	$(CC) -O3 -c ../programs/first-runs/common/job.c -o $(OUT)/$@-job.o
	$(CXX) $(CXXFLAGS) -DKERNEL_$@ '-DKERNEL_FILE="$@.cc"' -isystem $< -I../programs/first-runs/common main.cpp $(OUT)/$@-job.o -o $(OUT)/$@

$(OUT)/gapbs/src:
	rm -rf $(@D)
	git clone --quiet --no-checkout $(GAP_REPOSITORY) $(@D)
	git -C $(@D) checkout --quiet $(GAP_COMMIT)
