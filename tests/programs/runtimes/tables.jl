# Compiles new functions after its heap has outgrown the budget.
numbers = collect(1:60_000_000)
square(x) = x * x + 1
println(sum(square, numbers))
counts = Dict{Int,Int}()
foreach(x -> counts[x % 1009] = get(counts, x % 1009, 0) + x, @view numbers[1:7:end])
GC.gc()
println(maximum(values(counts)), " ", reduce(xor, reverse!(numbers)))
