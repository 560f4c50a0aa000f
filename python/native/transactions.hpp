// The one way from Python to the cluster's arrays and names. Reads are recorded for the steps and
// the computation that are under way, and changes are refused where they would escape a step.
// tarn/_transactions.py says which those are.
#pragma once

#include "caller/library/read_set.hpp"
#include "native/handle.hpp"

namespace tarn::python {

using library::ReadSet;
using library::Sources;

// An abandoned call may outlive it.
struct SharedReadSet {
  std::shared_ptr<ReadSet> set;
};

struct SharedOrigin {
  std::shared_ptr<library::Origin> origin;
};

// While this lives, nobody else can see the array, so no transaction need hear of its use.
class Unseen {
 public:
  explicit Unseen(ArrayId array);
  Unseen(const Unseen&) = delete;
  ~Unseen();

 private:
  const ArrayId array_;
};

Sources sources_of(const Handle& handle);
Sources sources_of(const std::vector<SharedOrigin>& origins);

// Like run(), for work that reads the sources in one snapshot, and writes only hidden arrays.
void run_reading(Sources sources, std::function<void()> work, Effect effect = Effect::kReads);
// The same for boxes of one array. If `work` is given a function, it must read them with that.
void run_getting(Sources sources, std::function<void(const ReadSet::Get&)> work);
// Those that a look at the catalog must be noted in.
ReadSet::All catalog_readers();

// Comes before any change but those of `Unpublished`. It throws, or may wait for a step to end.
void allow_change();
// Like run(), for work that writes to the array.
void run_writing(const Handle& handle, std::function<void()> work);

void define_transactions(const Scope& module);

}  // namespace tarn::python
