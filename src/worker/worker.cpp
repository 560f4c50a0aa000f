#include "worker/worker.hpp"

#include <absl/strings/escaping.h>

#include <csignal>
#include <cstdlib>

#include "base/await.hpp"
#include "base/buffer_pool.hpp"
#include "base/os/heap.hpp"
#include "net/sockets.hpp"
#include "node/disk_shortage.hpp"
#include "node/worker_protocol.hpp"
#include "process_state/ambient/foreign_calls.hpp"
#include "process_state/ambient/nans.hpp"
#include "process_state/install.hpp"
#include "worker/diagnostics/output.hpp"
#include "worker/diagnostics/stops.hpp"
#include "worker/execute/team.hpp"
#include "worker/mathematics.hpp"
#include "worker/service.hpp"
#include "worker/statics.hpp"

namespace tarn::worker {
namespace {

[[noreturn]] void serve(const node::WorkerSetup& setup) {
  fit_buffer_pool(setup.memory_bytes);
  os::fit_heap(setup.memory_bytes, setup.threads);
  std::signal(SIGXFSZ, SIG_IGN);  // A limit on the size of files is then like a full disk.
  mathematics_fingerprint();      // It writes signgam, which may soon be among the watched globals.
  statics::hook_own_modules();
  process_state::watch_worker(Team::run_region);
  diagnostics::redirect_stops();
  ambient::watch_foreign_calls();
  diagnostics::capture_output();

  // Its offloaded work waits for the store, so it needs more threads than there are cores.
  net::EventLoop loop(setup.threads + 3, setup.threads);
  const auto transport = net::make_worker_transport(loop, setup.address, node::inherited_sockets(),
                                                    [] { std::_Exit(EXIT_FAILURE); });
  store::Client store(*transport, {setup.address.node}, {.near = setup.address.node});
  const auto show_node_full_disk = [&] {
    std::ignore = await(loop, [&](Done<> done) {
      net::call(*transport, {setup.address.node}, node::DiskRefused{},
                {.timeout = std::chrono::seconds(5)}, std::move(done));
    });
  };
  workspace::Pager pager({setup.allowance_bytes, std::getenv("TMPDIR"), setup.disk_bytes,
                          setup.threads, show_node_full_disk});
  workspace::BlockCache cache(loop, store, pager, setup.memory_bytes);
  Host host{setup.address, std::max(setup.threads, 1U), loop, *transport, store, cache};
  net::serve<node::SetAllowance>(
      *transport, [&](const net::Caller& caller, node::SetAllowance message, const Done<>& done) {
        if (caller.role != net::Caller::Role::kNode)
          return done(fault(Code::kDenied, "only a node can set a worker's allowance"));
        pager.set_allowance(message.bytes);
        host.pace.set(message.pace);
        done(Nothing{});
      });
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
  ambient::hook_printing_of_nans();
  serve(*setup);
}

}  // namespace tarn::worker
