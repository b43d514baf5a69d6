"""A TCP relay that can be cut, to stand for one machine's route to etcd."""

import socket
import threading


class Relay:
    def __init__(s, ip, port, target):
        s.address, s.target, s.open, s.sockets = f"{ip}:{port}", (ip, target), True, []
        s.listener = socket.create_server((ip, port))
        threading.Thread(target=s.serve, daemon=True).start()

    def serve(s):
        while True:
            near, _ = s.listener.accept()
            try:
                far = socket.create_connection(s.target) if s.open else None
            except OSError:
                far = None
            if not far:
                near.close()
                continue
            s.sockets += [near, far]
            for pair in (near, far), (far, near):
                threading.Thread(target=s.copy, args=pair, daemon=True).start()

    def copy(s, source, sink):
        try:
            while data := source.recv(65536):
                sink.sendall(data)
        except OSError:
            pass
        s.close([source, sink])

    def close(s, sockets):
        for each in sockets:
            try:
                each.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def cut(s):
        s.open = False
        s.close(s.sockets)

    def heal(s):
        s.open = True
