// The part of Directory that lists arrays, a little at a time.
#include "store/catalog/directory.hpp"
#include "store/catalog/hidden_names.hpp"
#include "store/catalog/limits.hpp"

namespace tarn::catalog {

List::Reply Directory::list(const List& request, const std::string& user) const {
  const std::uint64_t earliest = index_.touches - index_.touched.size();
  const bool goes_on = request.place && request.place->touches >= earliest &&
                       request.place->touches <= index_.touches;
  List::Reply reply{
      .is_first = !goes_on,
      .place = goes_on ? *request.place : List::Place{index_.touches, request.prefix}};
  List::Place& place = reply.place;
  std::size_t bytes = 0;
  const auto show = [&](const std::string& name, const ArrayInfo* array) {
    const bool is_shown = array != nullptr && !is_unnamed(name) &&
                          (!is_pending(name) || request.prefix == kRestoringPrefix) &&
                          grants_.at(array->id).right_of(user) != Right::none &&
                          !is_only_of_deleted(name);
    bytes += std::max(is_shown ? weight_of(*array) : 0, kMaxListBytes / kMaxListedArrays);
    if (is_shown) reply.arrays.push_back(described(*array));
    return is_shown;
  };
  const auto show_again = [&](const std::string& name) {
    if (!name.starts_with(request.prefix) || (place.next && name >= *place.next)) return;
    const auto found = entries_.find(name);
    if (!show(name, found != entries_.end() ? &found->second.array : nullptr))
      reply.gone.push_back(name);
  };
  while (place.touches < index_.touches && bytes < kMaxListBytes)
    show_again(index_.touched[place.touches++ - earliest]);
  const bool has_caught_up = place.touches == index_.touches;
  // Their steps may have committed since, which only the groups know.
  for (const auto& [array, claim] : later_.claims) show_again(find(array)->name);
  if (!has_caught_up || !place.next) {
    reply.is_last = has_caught_up;
    return reply;
  }
  bytes = 0;
  auto entry = entries_.lower_bound(*place.next);
  const auto is_within = [&] {
    return entry != entries_.end() && entry->first.starts_with(request.prefix);
  };
  for (; is_within() && bytes < kMaxListBytes; ++entry) show(entry->first, &entry->second.array);
  reply.is_last = !is_within();
  place.next = reply.is_last ? std::nullopt : std::optional(entry->first);
  return reply;
}

}  // namespace tarn::catalog
