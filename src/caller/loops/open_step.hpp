// A step whose closure is running: it buffers the closure's element writes and caches its reads.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "caller/loops/chain.hpp"
#include "worker/workspace/own_writes.hpp"

namespace tarn::loops {

class OpenStep {
 public:
  OpenStep(Chain& chain, Step& step) : chain_(chain), step_(step) {}

  Result<detail::Bits> read(const KnownArray& array, layout::Place place);
  Status assign(const Arrays::Pointer& array, layout::Place place, detail::Bits value);
  Status add(const Arrays::Pointer& array, layout::Place place, detail::Bits increment);

  // The region lies within the array, and `values` has its size.
  Status get(const KnownArray& array, const layout::Region& region, std::span<std::byte> values);
  Status put(const KnownArray& array, const layout::Region& region, Bytes values);

  Result<worker::Outcome> run(Operation operation);
  // Passes the buffered writes to the chain.
  Status flush();

 private:
  using Element = std::tuple<Slot, BlockNumber, std::uint32_t>;

  Status flush_writes();
  Result<worker::Outcome> run_now(Operation operation);
  Status make_room(const Arrays::Pointer& array);

  Chain& chain_;
  Step& step_;
  workspace::OwnWrites writes_;
  // A float element's increments after the first, which come after `writes_`.
  absl::flat_hash_map<Element, std::vector<detail::Bits>> later_terms_;
  std::size_t later_terms_made_ = 0;
  absl::flat_hash_map<Slot, Arrays::Pointer> written_;
  absl::flat_hash_map<std::pair<ArrayId, BlockNumber>, Buffer> cache_;
  std::size_t cached_bytes_ = 0;
};

}  // namespace tarn::loops
