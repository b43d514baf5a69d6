import time

work = b"x" * (200 << 20)
try:
    print("ready", flush=True)
    time.sleep(40)
except KeyboardInterrupt:
    time.sleep(1)
    print("saved", work.count(b"x"))
