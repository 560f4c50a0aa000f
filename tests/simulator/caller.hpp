// Drives a store::Client at random, and puts all that it sees in the ledger.
#pragma once

#include <initializer_list>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/layout/layout.hpp"
#include "simulator/dataset.hpp"
#include "simulator/ledger.hpp"
#include "simulator/plan.hpp"
#include "simulator/routine.hpp"
#include "store/client/client.hpp"

namespace tarn::sim {

// What all callers of one run share.
struct Workload {
  World& world;
  const Plan& plan;
  Ledger& ledger;

  std::vector<Block> blocks;
  std::vector<ArrayId> arrays;  // Those of kArrayNames.
  // The blocks of the copies that anybody may write, and that nobody has begun to remove, by
  // prefix.
  std::map<std::string, std::vector<Block>> copies;
  int copies_begun = 0;
  int copies_unfinished = 0;
  std::uint64_t call_names_used = 0;
  int callers_made = 0;
  bool stopping = false;
};

// It is one thread of a process, whose callers share a client. A routine's result is the fault that
// stopped it, if any.
class Caller {
 public:
  // A `strict` caller always has majorities to talk to, so most faults are violations.
  Caller(Workload& workload, Process& process, store::Client& client, bool strict);

  Process& process() { return process_; }
  store::Client& client() { return client_; }

  // Runs one routine of this caller's at a time.
  void start(Routine<> routine);
  bool idle() const { return !routine_ || routine_->ended(); }
  // What it last asked of the store.
  const std::string& activity() const { return activity_; }

  Routine<> connect();
  // Connects, and works until the workload is stopping.
  Routine<> work();

  Routine<> element(blocks::ElementOp::Kind kind, Block block);

  // transactions.cpp
  Routine<> read_all(std::vector<Block> blocks);
  Routine<> transact(Work kind, std::vector<Block> blocks);

  // names.cpp
  Routine<> settle(Ledger::Entry entry);
  Routine<> settle_name(std::uint64_t name);
  Routine<> ask_about_name(std::uint64_t name);
  Routine<> create_array(std::uint32_t name);
  Routine<> open_array(std::uint32_t name);
  Routine<> remove_array(std::uint32_t name);
  Routine<> list_arrays();

  // copies.cpp
  Routine<> copy_arrays();
  Routine<> write_to_copy();
  Routine<> remove_and_undelete();
  Routine<> remove_copies();

  // Gives `status` back. It is a violation unless it is ok, `expected`, or excused by the faults.
  Status vet(Status status, std::initializer_list<Code> expected = {});
  void expect_any_fault() { expects_any_fault_ = true; }

 private:
  // A snapshot, with the writes of the transactions that were committed on top of it.
  struct View {
    catalog::GroupRange tier;
    store::Snapshot snapshot;
    std::map<Block, BlockValues> values;
    std::vector<CallId> own;
  };
  // One transaction's reads and writes.
  struct Draft {
    std::vector<Block> read;
    std::map<Block, blocks::Patch> patched;
    std::map<Block, BlockValues> replaced;
    std::vector<history::Access> accesses;
  };
  struct Cached {
    blocks::Stamp stamp;
    BlockValues values{};
  };

  Routine<> perform(Work kind);
  Ledger::Entry begin(const std::string& what, std::vector<history::Access> accesses = {});
  std::vector<Block> some_blocks();
  Routine<> dawdle();
  const layout::Layout& layout();  // Of every array that it uses.
  GroupId group_of(const Block& block, const View& view) const {
    return block.group_in(client_.map(), view.tier);
  }
  void claim(store::Unchanged& claimed, const Block& block, const View& view) const;
  std::uint64_t recent_name();
  static std::string text_of_name(std::uint64_t name);

  Routine<> observe(const std::vector<Block>& blocks, std::optional<CallId> locks, View& view);
  Routine<> read_copies(std::string folder, std::string suffix, std::vector<Block> originals,
                        Ledger::Entry made, std::vector<Block>& twins);
  Routine<> write_to_tag(Block block);
  Routine<> read_block(Block block, View& view);
  Routine<> validate(const View& view);
  Draft draft_on(View& view);
  Routine<> send_writes(const Draft& draft, const View& view, store::Commit& commit);
  Routine<> commit_on(View& view, std::optional<CallId> locks, std::optional<std::uint64_t> name);

  Workload& workload_;
  Ledger& ledger_;
  Random& random_;
  Process& process_;
  bool strict_;
  bool expects_any_fault_ = false;
  bool removable_ = false;  // While it works on an array that others may remove.
  int number_;
  std::string activity_;
  std::map<Block, Cached> cache_;
  std::map<history::Cell, history::Value> last_seen_;
  store::Client& client_;
  std::optional<layout::Layout> layout_;
  std::optional<Routine<>> routine_;
};

}  // namespace tarn::sim
