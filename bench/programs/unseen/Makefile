CC = clang-22
CXX = clang++-22
CARGO = cargo
OUT = target
CFLAGS = -O3 -std=c11 -Wall
CXXFLAGS = -O3 -std=c++17 -Wall -Wno-deprecated-declarations

C_JOBS = cdr_rating mule_rank
CXX_JOBS = claims_adjudication watch_sessions ledger_reconcile title_similarity
RUST_JOBS = roaming_settlement referral_network card_velocity care_pathways

.PHONY: all $(C_JOBS) $(CXX_JOBS) $(RUST_JOBS)
all: $(C_JOBS) $(CXX_JOBS) $(RUST_JOBS)

THREADING = -pthread
mule_rank claims_adjudication title_similarity: THREADING = -fopenmp

$(C_JOBS):
	mkdir -p $(OUT)
	$(CC) $(CFLAGS) $(THREADING) $@/main.c -o $(OUT)/$@

$(CXX_JOBS):
	mkdir -p $(OUT)
	$(CXX) $(CXXFLAGS) $(THREADING) $@/main.cpp -o $(OUT)/$@

$(RUST_JOBS):
	mkdir -p $(OUT)
	$(CARGO) install --quiet --locked --force --no-track --path $@ --target-dir $(OUT)/cargo/$@ --root $(OUT)/cargo
	mv $(OUT)/cargo/bin/$@ $(OUT)/$@
