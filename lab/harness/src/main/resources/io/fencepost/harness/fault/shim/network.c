// Leads loopback connections through the harness's relays, which cut and delay them.
#include "shim.h"

#include <netinet/in.h>
#include <string.h>
#include <sys/socket.h>

// A copy of a socket address, with its IPv4 host and its port picked out.
struct address {
  struct sockaddr_storage copy;
  uint32_t *host;
  uint16_t *port;
};

// Java writes 127.0.0.1 as ::ffff:127.0.0.1 wherever IPv6 is available.
static bool copy_if_loopback(struct address *to, const struct sockaddr *from, socklen_t length) {
  if (!from || length < sizeof(struct sockaddr_in) || length > sizeof to->copy) return false;
  memcpy(&to->copy, from, length);
  struct sockaddr_in *v4 = (struct sockaddr_in *)&to->copy;
  struct sockaddr_in6 *v6 = (struct sockaddr_in6 *)&to->copy;
  if (from->sa_family == AF_INET) {
    to->host = &v4->sin_addr.s_addr;
    to->port = &v4->sin_port;
  } else if (from->sa_family == AF_INET6 && IN6_IS_ADDR_V4MAPPED(&v6->sin6_addr)) {
    to->host = &v6->sin6_addr.s6_addr32[3];
    to->port = &v6->sin6_port;
  } else {
    return false;
  }
  return *to->host == htonl(INADDR_LOOPBACK);
}

int connect(int fd, const struct sockaddr *wanted, socklen_t length) {
  struct address address;
  if (copy_if_loopback(&address, wanted, length)) {
    uint16_t detour = LOAD(detours[ntohs(*address.port)]);
    if (detour) {
      *address.port = htons(detour);
      wanted = (struct sockaddr *)&address.copy;
    }
  }
  return REAL(connect)(fd, wanted, length);
}

int bind(int fd, const struct sockaddr *wanted, socklen_t length) {
  struct address address;
  if (LOAD(listen_aside) && copy_if_loopback(&address, wanted, length) && *address.port) {
    *address.host = htonl(INADDR_LOOPBACK + 1);
    wanted = (struct sockaddr *)&address.copy;
  }
  return REAL(bind)(fd, wanted, length);
}
