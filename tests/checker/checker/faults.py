"""What can be done to one lender. Each fault takes effect at once, on any thread, and returns its cure.

A fault is recorded, and so counted, only when it has really struck.
"""

import random
import time

SESSION_GREETING = b"\x02"  # How the connection begins on which a job gives a lender its commands, unless that has TLS.


def is_lender(name):
    return name.startswith("lender")


def kill(stage, lender):
    lender.kill()
    stage.fault("kill", lender.name)
    return lender.start


def pause(stage, lender):
    lender.pause()
    stage.fault("pause", lender.name)
    return lender.resume


def hold(stage, kind, name, matches):
    """When a partition heals, what it held either arrives late or is lost with its connection."""
    unblock, reset = stage.network.block(matches), stage.random.random() < 0.3
    stage.fault(kind, name)

    def heal():
        if reset:
            stage.network.reset(matches)
        unblock()

    return heal


def partition(stage, lender):
    return hold(stage, "partition", lender.name, lambda *ends: lender.name in ends)


def power_off(stage, lender):
    """Nobody is told of its death: its connections stay open until it is back."""

    def matches(*ends):
        return lender.name in ends

    unblock = stage.network.block(matches)
    lender.kill()
    stage.fault("power lost", lender.name)
    return lambda: [stage.network.reset(matches), unblock(), lender.start()]


def reject(stage, lender):
    """A firewall refuses its callers, just as its machine would if it had died."""
    admit = stage.cluster.refuse_callers(lender)
    stage.fault("callers rejected", lender.name)
    return admit


def deaf(stage, lender):
    return hold(stage, "one-way partition, inbound", lender.name, lambda _, receiver: receiver == lender.name)


def mute(stage, lender):
    return hold(stage, "one-way partition, outbound", lender.name, lambda sender, _: sender == lender.name)


def hidden_from_jobs(stage, lender):
    """To etcd and to the other lenders it still looks well."""
    return hold(stage, "partition from the jobs only", lender.name, lambda *ends: {*ends} == {lender.name, "job"})


def apart_from_lenders(stage, lender):
    """Jobs reach it, but it can neither pass a write on nor take part in a repair."""

    def matches(*ends):
        return lender.name in ends and all(map(is_lender, ends))

    return hold(stage, "partition from the other lenders only", lender.name, matches)


def slow(stage, lender):
    longest_seconds, delays = stage.random.choice([0.005, 0.03, 0.2, 2]), random.Random(stage.random.random())
    until = time.monotonic() + 4  # It costs time for as long as it lasts, so it must end by itself.

    def delay(chunk):
        if time.monotonic() < until:
            chunk.due = time.monotonic() + delays.uniform(0, longest_seconds)

    stage.fault("slow lender", lender.name)
    return stage.network.tap(delay, lender.name)


def black_hole(stage, lender):
    """Small packets pass and large ones vanish, as on a path with the wrong MTU. So it answers probes, and moves no data."""

    def swallow(chunk):
        if is_lender(chunk.connection.nodes[1]) and len(chunk.data) > 4000:
            chunk.data, chunk.connection.silent = b"", True

    untap = stage.network.tap(swallow, lender.name)
    stage.fault("large packets lost", lender.name)

    def cure():
        untap()
        stage.network.for_each_connection(lambda connection: connection.silent and connection.reset())

    return cure


def no_copying(stage):
    """Lenders reach each other no more, and the copies that jobs carry in their stead are lost. Reads and writes pass."""

    def swallow(chunk):
        caller, called = chunk.connection.nodes
        is_session = is_lender(called) and chunk.connection.ends[0].first_byte == SESSION_GREETING
        if is_session and chunk.sender == caller and len(chunk.data) > 4000:
            chunk.data, chunk.connection.silent = b"", True

    untap, heal = stage.network.tap(swallow), hold(stage, "lenders apart", "", lambda *ends: all(map(is_lender, ends)))

    def cure():
        untap()
        heal()
        stage.network.for_each_connection(lambda connection: connection.silent and connection.reset())

    return cure


def damage(kind, harm):
    """A fault that harms a few of the chunks that a lender sends to, or gets from, jobs and lenders."""

    def fault(stage, lender):
        dice = random.Random(stage.random.random())
        strikes = {0, *dice.sample(range(1, 400), dice.randint(0, 8))}
        seen = 0

        def strike(chunk):
            nonlocal seen
            if not is_lender(chunk.connection.nodes[1]):
                return
            if seen in strikes:
                # Headers are a small part of the bytes, and would otherwise hardly ever be hit.
                harm(chunk, dice.randrange(min(len(chunk.data), dice.choice([64, 1 << 30, 1 << 30]))), dice)
            if seen == 0:
                stage.fault(kind, lender.name)
            seen += 1

        untap = stage.network.tap(strike, lender.name)

        def cure():
            untap()
            stage.network.for_each_connection(lambda connection: connection.silent and connection.reset())

        return cure

    return fault


def cut(chunk, _, __):
    chunk.connection.reset()


def write_half(chunk, position, _):
    chunk.data, chunk.afterwards = chunk.data[:position], chunk.connection.close


def write_half_and_fall_silent(chunk, position, _):
    chunk.data, chunk.connection.silent = chunk.data[:position], True


def flip_bit(chunk, position, dice):
    chunk.data = bytearray(chunk.data)
    chunk.data[position] ^= 1 << dice.randrange(8)


def overwrite(chunk, position, dice):
    end = min(len(chunk.data), position + dice.choice([8, 512, 1 << 16]))
    chunk.data = bytearray(chunk.data)
    chunk.data[position:end] = dice.choice([bytes, dice.randbytes])(end - position)


ON_A_LENDER = {
    "kill": kill,
    "pause": pause,
    "partition": partition,
    "deaf": deaf,
    "mute": mute,
    "hidden": hidden_from_jobs,
    "apart": apart_from_lenders,
    "slow": slow,
    "cut": damage("cut connection", cut),
    "half-written": damage("half-written connection", write_half),
    "half-silent": damage("half-written, then silent", write_half_and_fall_silent),
    "bit-flip": damage("corrupted frame, one bit", flip_bit),
    "garbage": damage("corrupted frame, many bytes", overwrite),
}
