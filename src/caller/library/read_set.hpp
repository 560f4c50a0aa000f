// What a transaction has read, for callers that can't keep one step open, as Python's can't.
//
// Each read takes its own snapshot, but first claims its arrays. If the claims still hold at the
// end, all those snapshots were equal. docs/internals/python.md has the design.
#pragma once

#include <mutex>
#include <set>
#include <span>

#include "caller/library/origins.hpp"

namespace tarn::loops {
struct HeldLocks;
}

namespace tarn::library {

// The claims of reads that were all of one instant.
using Reads = std::shared_ptr<const std::vector<Unwritten>>;

// What some values depend on.
struct Sources {
  using Handle = SourceArray;

  std::set<Handle> arrays;  // That are read to compute them.
  std::set<Reads> earlier;  // That were made to build their formula.
  Origins origins;          // Of the values in their formula that the program holds.

  void add(const Sources& more);
};

// Any thread may call it.
class ReadSet : public std::enable_shared_from_this<ReadSet> {
 public:
  using All = std::vector<std::shared_ptr<ReadSet>>;
  using Get = std::function<void(const Box<kMaxRank>&, std::span<std::byte>)>;

  explicit ReadSet(bool shares_snapshot) : shares_snapshot_(shares_snapshot) {}

  // Comes before its first read, if it is to give origins.
  void note_outset();
  // Comes before each read of one snapshot.
  static void note_read(const All& sets, const Sources& sources);
  // The same, for boxes of one array. If the first set has one snapshot for all such reads, this
  // gives the function that they must use.
  static Get note_boxes(const All& sets, const Sources::Handle& array);
  // These follow a look at the catalog.
  void note_name(const std::string& name, const std::optional<Record>& record);
  void note_listing(const std::string& prefix, const std::vector<std::string>& names);
  // It is to be replaced or extended.
  void note_target(const Record& record);

  // Throws Conflict unless all the reads were of one instant.
  void confirm();
  // The same, and that is the instant of a new shared snapshot.
  void fix_instant();
  // Throws Conflict if another program's change may be why the transaction failed.
  void explain_failure() const;
  // Once they are confirmed.
  Reads reads() const;
  Origins origins() const;

  // What must hold at the instant at which the results are saved. Throws Conflict if it doesn't
  // now.
  std::pair<Unwritten, catalog::Premises> conditions();
  // The open step is saved only if the values that were read are unchanged then.
  void guard_open_step();

  // After a Conflict: a set for another try, which keeps writers out of the arrays that this one
  // has read. Null if that would not help.
  std::shared_ptr<ReadSet> for_next_try();
  void unlock();
  // Lets go of its locks and snapshot, and those of its next try.
  void end();

 private:
  class Snapshot;

  struct Noted {
    std::set<Sources::Handle> arrays;
    std::set<Reads> earlier;
    Origins origins;
    std::shared_ptr<const Outset> outset = std::make_shared<Outset>();
    // The latest read's instant can stand for them all, so only a save needs its own claims.
    std::vector<Unwritten> latest;
    std::vector<Unwritten> others;
    bool has_own_snapshots = false;  // Some read did not use the shared one.
    bool is_confirmed = true;
    catalog::Premises premises;
    std::map<ArrayId, std::string> targets;
    Status conflict;  // One that is known already.

    void begin_read();
    // Of the origins whose arrays it has read, has in two states, or replaces.
    std::vector<Unwritten> claims_of_origins(
        const std::map<ArrayId, std::string>& replaced = {}) const;
    void check_origins_meet() const;
    void see(std::map<std::string, catalog::Fingerprint>& seen, const std::string& key,
             catalog::Fingerprint now, const Status& otherwise);
  };

  Noted noted() const;
  std::shared_ptr<Snapshot> shared_snapshot();

  const bool shares_snapshot_;
  std::mutex taking_snapshot_;
  mutable std::mutex mutex_;  // Guards the rest. It is never held while waiting for the cluster.
  Noted noted_;
  std::shared_ptr<Snapshot> snapshot_;
  std::shared_ptr<const loops::HeldLocks> locks_;
  std::shared_ptr<ReadSet> next_;
  bool has_ended_ = false;
};

}  // namespace tarn::library
