#include "worker/worker.hpp"

#include <absl/strings/escaping.h>
#include <sys/mman.h>

#include <csignal>
#include <cstdlib>

#include "base/await.hpp"
#include "base/buffer_pool.hpp"
#include "base/os/heap.hpp"
#include "net/intake.hpp"
#include "net/sockets.hpp"
#include "node/disk_shortage.hpp"
#include "node/worker_protocol.hpp"
#include "process_state/ambient/foreign_calls.hpp"
#include "process_state/ambient/instructions.hpp"
#include "process_state/ambient/modes.hpp"
#include "process_state/ambient/nans.hpp"
#include "process_state/globals/objects.hpp"
#include "process_state/install.hpp"
#include "store/client/replicas.hpp"
#include "worker/diagnostics/output.hpp"
#include "worker/diagnostics/stops.hpp"
#include "worker/execute/team.hpp"
#include "worker/library_files.hpp"
#include "worker/mathematics.hpp"
#include "worker/service/service.hpp"
#include "worker/statics.hpp"

namespace tarn::worker {
namespace {

// The node has just checked the program's copy. A page that was read from disk again would not be.
// One that is larger than the system lets a process lock still runs.
void keep_program_in_memory() {
  const globals::Object program = globals::loaded_objects().front();
  for (const Elf64_Phdr& segment : program.segments()) {
    if (segment.p_type == PT_LOAD && (segment.p_flags & PF_W) == 0)
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      mlock(reinterpret_cast<const void*>(program.base() + segment.p_vaddr), segment.p_filesz);
  }
}

[[noreturn]] void serve(const node::WorkerSetup& setup) {
  keep_program_in_memory();
  exit_if_libraries_changed();
  fit_buffer_pool(setup.memory_bytes);
  os::fit_heap(setup.memory_bytes, setup.threads);
  std::signal(SIGXFSZ, SIG_IGN);  // A limit on the size of files is then like a full disk.
  mathematics_fingerprint();      // It writes signgam, which may soon be among the watched globals.
  statics::hook_own_modules();
  process_state::watch_worker(Team::run_region);
  diagnostics::redirect_stops();
  ambient::watch_foreign_calls();
  ambient::program_sets_modes_inline();  // These two decode the code that traps now overwrite.
  ambient::program_reads_flags_inline();
  ambient::trap_instructions();
  diagnostics::capture_output();

  // Its offloaded work waits for the store, so it needs more threads than there are cores.
  net::EventLoop loop(setup.threads + 3, setup.threads);
  loop.start_threads(1);  // If there are none to be had, no body gets the blame.
  const auto transport = net::make_worker_transport(loop, setup.address, node::inherited_sockets(),
                                                    [] { std::_Exit(EXIT_FAILURE); });
  store::Client store(*transport, {setup.address.node}, {.near = setup.address.node});
  store.set_snapshots_class(setup.program_class);
  store.replicas().keep_uploads_within(net::Intake(setup.memory_bytes).most_bytes());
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
  host.link.refresh();
  Service service(host);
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
