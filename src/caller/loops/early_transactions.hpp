// Transactions that are begun before their steps end. Workers that are short of memory upload
// blocks under them in place of spilling, and lots upload all theirs.
#pragma once

#include <map>
#include <mutex>

#include "caller/loops/program.hpp"
#include "caller/loops/step.hpp"

namespace tarn::loops {

// Its uploads stay for as long as it is open. Any thread but the loop's may call it.
class EarlyTransaction {
 public:
  // Null if it can't be begun.
  static std::shared_ptr<EarlyTransaction> begin(Program& program, GroupId home,
                                                 const std::string& name);
  EarlyTransaction(Program& program, store::Transaction transaction);

  const CallId& id() const { return id_; }
  bool is_open() const;
  bool is_saved() const { return is_saved_; }
  void note_saved() { is_saved_ = true; }

  // Gives a number for another layer, which will be in these groups.
  std::uint8_t add_layer(const std::vector<GroupId>& groups);
  std::uint8_t layers() const { return layers_; }
  // It then outlives its workspace, as it holds work that does.
  void make_lasting() { lasts_ = true; }
  bool lasts() const { return lasts_; }

  // Each closes it. The first gives it for a commit, which it is too old for unless `is_fresh`.
  std::optional<store::Transaction> take(bool& is_fresh);
  // Frees its layers, and its uploads to these groups, now and not when its lease lapses.
  void abandon(std::set<GroupId> groups = {});

 private:
  Program& program_;
  const CallId id_;
  const Time began_ = program_.connection->loop().now();
  const std::uint64_t doubts_ = program_.lots.doubts();
  std::atomic<std::uint8_t> layers_ = 0;
  std::atomic<bool> lasts_ = false;
  std::atomic<bool> is_saved_ = false;
  mutable std::mutex mutex_;
  std::optional<store::Transaction> transaction_;
  std::set<GroupId> groups_;
};

// Those of one workspace's steps. Any thread may call it.
class EarlyTransactions {
 public:
  // It begins none if the arrays are far too small to leave the memory of so many homes.
  EarlyTransactions(Program& program, const Arrays::Census& arrays, std::size_t homes);
  ~EarlyTransactions();

  // The step whose operations come next.
  void serve(Step& step);
  // The transaction of that step, for a loop at its homes over these groups.
  std::optional<CallId> open(const std::vector<GroupId>& groups, bool at_any_size);
  // The same for a layer. The step keeps it too.
  std::shared_ptr<EarlyTransaction> open_for_lots(const std::vector<GroupId>& groups);
  // How many layers that one has.
  std::size_t layers() const;

  // Gives a step's transaction, for its commit, and drops those of earlier steps.
  struct Taken {
    store::Transaction transaction;
    // If not, the commit needs another. This one keeps its blobs until they are uploaded again.
    bool can_commit = false;
  };
  std::optional<Taken> take(const Step& step);

  // Frees what was uploaded for the rest, unless that outlives the workspace.
  void abandon(const std::set<GroupId>& groups);

 private:
  std::shared_ptr<EarlyTransaction> begun_for_step(const std::vector<GroupId>& groups);

  Program& program_;
  const bool may_page_;
  mutable std::mutex mutex_;
  Step* step_ = nullptr;  // Only while one of its operations runs.
  std::map<std::uint32_t, std::shared_ptr<EarlyTransaction>> begun_;  // By step.
};

}  // namespace tarn::loops
