#include "caller/library/private_results.hpp"

#include "caller/library/steps.hpp"

namespace tarn::library {

void keep_results_of_snapshot() {
  open_step()->use_no_later_arrays();
  open_step()->before_commit([](store::Commit& commit) {
    commit.reads = {};
    return Status{};
  });
}

}  // namespace tarn::library
