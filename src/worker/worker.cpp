#include "worker/worker.hpp"

#include <absl/strings/escaping.h>
#include <malloc.h>

#include <csignal>
#include <cstdlib>

#include "net/sockets.hpp"
#include "node/worker_protocol.hpp"
#include "worker/ambient/redirects.hpp"
#include "worker/diagnostics/output.hpp"
#include "worker/diagnostics/stops.hpp"
#include "worker/service.hpp"
#include "worker/statics.hpp"

namespace tarn::worker {
namespace {

[[noreturn]] void serve(const node::WorkerSetup& setup) {
  // Message buffers come and go by the megabyte. Keeping their pages saves faulting them in again.
  const auto part_of_memory = [&](std::uint64_t share, std::uint64_t most) {
    return static_cast<int>(setup.memory_bytes == 0 ? most
                                                    : std::min(setup.memory_bytes / share, most));
  };
  mallopt(M_MMAP_THRESHOLD, std::max(part_of_memory(64, 32 << 20), 1 << 20));
  mallopt(M_TRIM_THRESHOLD, std::max(part_of_memory(16, 128 << 20), 2 << 20));
  std::signal(SIGXFSZ, SIG_IGN);  // A limit on the size of files is then like a full disk.
  statics::hook_own_modules();
  ambient::redirect_own_modules();
  diagnostics::redirect_stops();
  diagnostics::capture_output();

  // Its offloaded work waits for the store, so it needs more threads than there are cores.
  net::EventLoop loop(setup.threads + 3, setup.threads);
  const auto transport = net::make_worker_transport(loop, setup.address, node::inherited_sockets(),
                                                    [] { std::_Exit(EXIT_FAILURE); });
  store::Client store(*transport, {setup.address.node}, {.near = setup.address.node});
  workspace::Pager pager(
      {setup.allowance_bytes, std::getenv("TMPDIR"), setup.disk_bytes, setup.threads});
  net::serve<node::SetAllowance>(
      *transport, [&](const net::Caller&, node::SetAllowance message, const Done<>& done) {
        pager.set_allowance(message.bytes);
        done(Nothing{});
      });
  workspace::BlockCache cache(loop, store, pager, setup.memory_bytes);
  Host host{setup.address, std::max(setup.threads, 1U), loop, *transport, store, cache};
  const Service service(host);
  loop.run();
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace

void serve_if_worker() {
  const char* text = std::getenv(node::kWorkerVariable);
  if (text == nullptr) return;
  const auto setup = wire::decode<node::WorkerSetup>(Buffer::adopt(absl::HexStringToBytes(text)));
  TARN_CHECK(setup.has_value());
  serve(*setup);
}

}  // namespace tarn::worker
