// An array's groups drop it one by one, so one group's word that it is gone is not yet an answer.
#pragma once

#include "store/client/cluster.hpp"

namespace tarn::store {

// Gives a callback that passes kNotFound on only once no group serves any of these arrays that has
// been removed. It gives kNoMajority instead if that can't be brought about.
template <class T>
Done<T> after_removals(Cluster& cluster, std::vector<ArrayId> arrays, Done<T> done) {
  return [&cluster, arrays = std::move(arrays), done = std::move(done)](Result<T> result) {
    if (result.code() != Code::kNotFound) return done(std::move(result));
    cluster.call(catalog::FinishRemoval{arrays},
                 [done, gone = result.status()](const Result<Nothing>& finished) {
                   if (finished.code() != Code::kBusy)
                     return done(finished.ok() ? gone : finished.status());
                   done(Status{Code::kNoMajority, finished.status().message});
                 });
  };
}

template <class Map>
std::vector<ArrayId> arrays_in(const Map& by_array) {
  std::vector<ArrayId> arrays;
  arrays.reserve(by_array.size());
  for (const auto& item : by_array) arrays.push_back(item.first);
  return arrays;
}

}  // namespace tarn::store
