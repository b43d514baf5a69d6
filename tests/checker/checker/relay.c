// The proxy's fast path: one direction of a connection, while no fault concerns it. See relay.py.

#include <errno.h>
#include <poll.h>
#include <stdbool.h>
#include <sys/socket.h>

// Waits for the socket. False once `recall` is readable, even if the socket is ready too.
static bool wait_for(int socket, short event, int recall) {
  struct pollfd awaited[] = {{.fd = recall, .events = POLLIN}, {.fd = socket, .events = event}};
  return poll(awaited, 2, -1) > 0 && !awaited[0].revents;
}

// Passes bytes between two non-blocking sockets, until it is recalled or either has ended. Bytes leave the source only once they are
// sent, so the caller can take over at any point. None that arrive after the recall are passed on.
void relay(int source, int sink, int recall) {
  char bytes[256 << 10];
  while (wait_for(source, POLLIN, recall)) {
    ssize_t seen = recv(source, bytes, sizeof bytes, MSG_PEEK);
    if (seen <= 0 || !wait_for(sink, POLLOUT, recall)) return;
    ssize_t sent = send(sink, bytes, seen, MSG_NOSIGNAL);
    if (sent < 0 && errno != EAGAIN) return;
    if (sent > 0) recv(source, bytes, sent, MSG_TRUNC);
  }
}
