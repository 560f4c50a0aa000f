#include "net/lookup.hpp"

#include <fcntl.h>
#include <sys/eventfd.h>

#include <future>
#include <map>
#include <mutex>
#include <thread>

#include "base/os/file.hpp"
#include "net/stream.hpp"
#include "net/weakly.hpp"

namespace tarn::net {
namespace {

using Resolver = asio::ip::tcp::resolver;

struct Known {
  std::mutex mutex;
  std::map<std::string, Addresses> by_host;
};

// It is never destroyed, as a look-up may outlast `main`.
Known& known() {
  static auto* const kKnown = new Known;
  return *kKnown;
}

Result<Addresses> resolve(const config::Node& node) {
  asio::io_context context;
  std::error_code error;
  const auto found = Resolver(context).resolve(node.host, std::to_string(node.port),
                                               Resolver::numeric_service, error);
  if (error) return Status{Code::kUnreachable, error.message()};
  const std::lock_guard lock(known().mutex);
  return known().by_host[node.host] = Addresses(found.begin(), found.end());
}

}  // namespace

Addresses known_addresses(const config::Node& node) {
  const std::lock_guard lock(known().mutex);
  Addresses addresses = known().by_host[node.host];
  for (auto& address : addresses) address.port(node.port);
  return addresses;
}

// The thread may outlive the loop, so it wakes that through a descriptor of its own.
Result<std::shared_ptr<void>> look_up(EventLoop& loop, const config::Node& node,
                                      Done<Addresses> done) {
  os::Descriptor bell(eventfd(0, EFD_CLOEXEC));
  const int copy = bell.get() < 0 ? -1 : fcntl(bell.get(), F_DUPFD_CLOEXEC, 0);
  if (copy < 0) return system_fault(errno);
  const auto ear = std::make_shared<Stream>(loop, copy);

  std::packaged_task task([node] { return resolve(node); });
  const std::shared_future<Result<Addresses>> found = task.get_future();
  try {
    std::thread([task = std::move(task), bell = std::move(bell)]() mutable {
      task();
      eventfd_write(bell.get(), 1);
    }).detach();
  } catch (const std::system_error& error) {
    return system_fault(error.code().value());
  }
  ear->when_readable(
      weakly(std::weak_ptr(ear), [found, done = std::move(done)] { done(found.get()); }));
  return std::shared_ptr<void>(ear);
}

}  // namespace tarn::net
