from net import *

mode = sys.argv[1]


def drains(victim):
    c = C([(host, "128MiB") for host in "aabbcc"])
    j = c.obey()
    # The sizing rule allows 243 MiB here, with its further lender.
    assert ask(j, "a 240") == 240 and ask(j, "s") == 0
    if mode == "trigger":
        j.send_signal(signal.SIGSTOP)
    began = time.time()
    status, said = c.cli("drain", "--patience", "45s", c.address(victim))
    print(mode, "| status", status, "after %.0f s:" % (time.time() - began), said.splitlines()[-1], "| used MiB", c.used(), flush=True)
    c.stop()
    return status == 0


sys.exit(0 if all(map(drains, [*range(6)] * (2 if mode == "trigger" else 1))) else 7)
