#include "simulation/cluster/local_sockets.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include "simulation/cluster/native_function.h"

namespace {

using trafmat::simulation::Process;
using trafmat::simulation::Scheduler;

constexpr int kSendBufferBytes = 100'000;  // The default differs between machines.

struct Socket {
  Process* process = nullptr;
  in_port_t port = 0;
};

std::map<int, Socket>& get_sockets() {
  static std::map<int, Socket> sockets;
  return sockets;
}

Socket* find_socket(int descriptor) {
  return Scheduler::find_current() != nullptr && get_sockets().contains(descriptor)
             ? &get_sockets()[descriptor]
             : nullptr;
}

int add_socket(int descriptor) {
  if (descriptor >= 0) {
    setsockopt(descriptor, SOL_SOCKET, SO_SNDBUF, &kSendBufferBytes, sizeof(kSendBufferBytes));
    get_sockets()[descriptor] = {Scheduler::get_thread().process};
  }
  return descriptor;
}

in_port_t get_port(const sockaddr* address) {
  return reinterpret_cast<const sockaddr_in*>(address)->sin_port;
}

int call_with_local_name(decltype(&connect) function, int descriptor, const sockaddr* address) {
  sockaddr_un name{.sun_family = AF_UNIX};
  fmt::format_to(name.sun_path + 1, "trafmat-simulation-{}-{}", getpid(), get_port(address));
  return function(descriptor, reinterpret_cast<const sockaddr*>(&name), sizeof(name));
}

int write_loopback_address(in_port_t port, sockaddr* address, socklen_t* size) {
  *reinterpret_cast<sockaddr_in*>(address) = {
      .sin_family = AF_INET, .sin_port = port, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  *size = sizeof(sockaddr_in);
  return 0;
}

}  // namespace

void trafmat::simulation::crash_process(Process& process) {
  process.has_crashed = true;
  for (const auto& [descriptor, socket] : std::map(get_sockets())) {
    if (socket.process == &process) {
      close(descriptor);
    }
  }
}

// The parameter names of the C library's declarations are reserved identifiers.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

int socket(int domain, int type, int protocol) noexcept {
  return Scheduler::find_current() != nullptr && domain == AF_INET
             ? add_socket(TRAFMAT_NATIVE(socket)(AF_UNIX, type, 0))
             : TRAFMAT_NATIVE(socket)(domain, type, protocol);
}

int bind(int descriptor, const sockaddr* address, socklen_t size) noexcept {
  if (Socket* const socket = find_socket(descriptor)) {
    socket->port = get_port(address);
    return call_with_local_name(TRAFMAT_NATIVE(bind), descriptor, address);
  }
  return TRAFMAT_NATIVE(bind)(descriptor, address, size);
}

int connect(int descriptor, const sockaddr* address, socklen_t size) {
  return find_socket(descriptor) != nullptr
             ? call_with_local_name(TRAFMAT_NATIVE(connect), descriptor, address)
             : TRAFMAT_NATIVE(connect)(descriptor, address, size);
}

int accept(int descriptor, sockaddr* address, socklen_t* size) {
  const int result = TRAFMAT_NATIVE(accept)(descriptor, address, size);
  return find_socket(descriptor) != nullptr ? add_socket(result) : result;
}

int getsockname(int descriptor, sockaddr* address, socklen_t* size) noexcept {
  const Socket* const socket = find_socket(descriptor);
  return socket != nullptr ? write_loopback_address(socket->port, address, size)
                           : TRAFMAT_NATIVE(getsockname)(descriptor, address, size);
}

int getpeername(int descriptor, sockaddr* address, socklen_t* size) noexcept {
  return find_socket(descriptor) != nullptr
             ? write_loopback_address(0, address, size)
             : TRAFMAT_NATIVE(getpeername)(descriptor, address, size);
}

int close(int descriptor) {
  if (find_socket(descriptor) != nullptr) {
    get_sockets().erase(descriptor);
  }
  return TRAFMAT_NATIVE(close)(descriptor);
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
