#include "simulation/cluster/local_sockets.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <span>

#include "simulation/cluster/native_function.h"

namespace {

using trafmat::simulation::Process;
using trafmat::simulation::Scheduler;

constexpr int kSendBufferBytes = 100'000;  // The default differs between machines.

struct Socket {
  Process* process = nullptr;
  in_port_t port = 0;
  const Process* peer = nullptr;
  std::deque<const Process*> connecting_peers;  // Of a listener.
  std::string held_bytes;
};

using Link = std::pair<const Process*, const Process*>;

std::multiset<Link>& get_blocked_links() {
  static std::multiset<Link> links;
  return links;
}

// Returns whether `socket` must hold back its next bytes.
bool is_blocked(const Socket* socket) {
  return socket != nullptr && (!socket->held_bytes.empty() ||
                               get_blocked_links().contains({socket->process, socket->peer}));
}

std::map<int, Socket>& get_sockets() {
  static std::map<int, Socket> sockets;
  return sockets;
}

Socket* find_socket(int descriptor) {
  return Scheduler::find_current() != nullptr && get_sockets().contains(descriptor)
             ? &get_sockets()[descriptor]
             : nullptr;
}

int add_socket(int descriptor, const Process* peer = nullptr) {
  if (descriptor >= 0) {
    setsockopt(descriptor, SOL_SOCKET, SO_SNDBUF, &kSendBufferBytes, sizeof(kSendBufferBytes));
    get_sockets()[descriptor] = {.process = Scheduler::get_thread().process, .peer = peer};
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

void trafmat::simulation::block_link(const Process& source, const Process& target,
                                     Duration duration) {
  const Link link{&source, &target};
  const auto entry = get_blocked_links().insert(link);
  std::this_thread::sleep_for(duration);
  get_blocked_links().erase(entry);
  for (bool has_held_bytes = true; has_held_bytes && !get_blocked_links().contains(link);
       std::this_thread::sleep_for(1ms)) {
    has_held_bytes = false;
    for (auto& [descriptor, socket] : get_sockets()) {
      std::string& bytes = socket.held_bytes;
      if (Link(socket.process, socket.peer) == link && !bytes.empty()) {
        const ssize_t count = TRAFMAT_NATIVE(send)(descriptor, bytes.data(), bytes.size(),
                                                   MSG_DONTWAIT | MSG_NOSIGNAL);
        bytes.erase(0, count < 0 && errno != EAGAIN ? bytes.size() : std::max<ssize_t>(count, 0));
        has_held_bytes |= !bytes.empty();
      }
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
  Socket* const socket = find_socket(descriptor);
  if (socket == nullptr) {
    return TRAFMAT_NATIVE(connect)(descriptor, address, size);
  }
  for (auto& [number, listener] : get_sockets()) {
    if (listener.port == get_port(address)) {
      socket->peer = listener.process;
      listener.connecting_peers.push_back(socket->process);
    }
  }
  return call_with_local_name(TRAFMAT_NATIVE(connect), descriptor, address);
}

int accept(int descriptor, sockaddr* address, socklen_t* size) {
  const int result = TRAFMAT_NATIVE(accept)(descriptor, address, size);
  if (Socket* const listener = find_socket(descriptor); listener != nullptr && result >= 0) {
    add_socket(result, listener->connecting_peers.front());
    listener->connecting_peers.pop_front();
  }
  return result;
}

ssize_t send(int descriptor, const void* data, std::size_t size, int flags) {
  if (Socket* const socket = find_socket(descriptor); is_blocked(socket)) {
    socket->held_bytes.append(static_cast<const char*>(data), size);
    return static_cast<ssize_t>(size);
  }
  return TRAFMAT_NATIVE(send)(descriptor, data, size, flags);
}

ssize_t sendmsg(int descriptor, const msghdr* message, int flags) {
  if (!is_blocked(find_socket(descriptor))) {
    return TRAFMAT_NATIVE(sendmsg)(descriptor, message, flags);
  }
  ssize_t byte_count = 0;
  for (const iovec& vector : std::span(message->msg_iov, message->msg_iovlen)) {
    byte_count += send(descriptor, vector.iov_base, vector.iov_len, flags);
  }
  return byte_count;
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
