"""What the benchmarks share. Each module uses only those above it.

commands   running a command, and measuring it
cluster    starting a local cluster, and asking it how it is doing
jobs       building and tuning a program of bench/jobs or bench/programs
records    recorded counts and times, and how a new run compares with them
plots      charts, as SVG
"""
