// Most of some groups' disks are lost under load, and the operator accepts that.
#pragma once

#include "simulator/audit.hpp"
#include "store/blocks/router.hpp"

namespace tarn::sim {

// Until an array is accepted, it must give its last saved write or refuse. The history can't
// explain what is read after that, so this drill comes last. It is no older than a disk that is
// left.
class LossDrill {
 public:
  LossDrill(Workload& workload, Cluster& cluster, Audit& audit);

  // Does nothing in most runs. Gives whether there has been no violation.
  bool run_perhaps();

 private:
  // An array of one block, whose elements only rise.
  struct Counter {
    std::string name;
    Block block;
    history::Value saved = 0;
    history::Value survives = 0;  // On a disk that is not lost.
  };

  bool make_counters();
  Caller& start_caller(Routine<> (LossDrill::*routine)(Caller&));
  Routine<> keep_writing(Caller& caller);
  Routine<> keep_reading(Caller& caller);
  Routine<> raise(Caller& caller, std::set<Counter*> counters);
  Routine<> raise_all(Caller& caller);
  void check_read(const Counter& counter, history::Value saved, const Result<blocks::Bits>& read);

  bool begin_split();
  void return_after_split(NodeId node);
  void undelete_some();
  void lose_disks();
  server::ForceRecovery plan_loss();
  bool accept_loss();
  blocks::Router operators_router() const;
  bool give_up_lost_blocks();
  bool take_stock();
  bool check_doubts();
  bool accept_arrays();

  std::optional<replication::Tenure> leaders_tenure(GroupId group) const;
  bool has_gone_back(GroupId group) const;
  // Runs an operation of the operator's client. It is a violation if that fails.
  template <class T = Nothing, class Operation, class... Arguments>
  Result<T> ask(Operation operation, const Arguments&... arguments);

  Workload& workload_;
  World& world_;
  Random& random_;
  Ledger& ledger_;
  Cluster& cluster_;
  Audit& audit_;
  Process* operators_process_ = nullptr;
  store::Client* operators_client_ = nullptr;
  std::vector<Counter> counters_;
  history::Value last_value_ = 0;
  bool working_ = false;
};

}  // namespace tarn::sim
