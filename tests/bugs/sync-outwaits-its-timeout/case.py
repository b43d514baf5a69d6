from net import *

mode = sys.argv[1]
c = C([(host, "200MiB") for host in "abc"])
j = c.obey(timeout="5s")
assert ask(j, "a 120") == 120 and ask(j, "s") == 0
# a dies, and b and c send nothing. The trigger: their small packets still pass.
rule("tcp sport 7401-7402 " + ("meta length > 1400 drop" if mode == "trigger" else "drop"))
c.kill(0)
began = time.time()
result = ask(j, "s", 100)
took = time.time() - began
print(mode, "| with --unreachable-timeout 5s the sync answers", result, f"after {took:.1f} s")
sys.exit(0 if result == -1 and took < 12 else 7)
