#include "store/client/accepting.hpp"

#include "base/layout/layout.hpp"
#include "store/catalog/directory.hpp"
#include "store/catalog/hidden_names.hpp"
#include "store/catalog/tiers.hpp"

namespace tarn::store {
namespace {

// Each block of coordinates is written once. So they are whole if, from `block` on, every block has
// been written and can be read. An Observe that names no array is never refused.
void check_whole(Cluster& cluster, Replicas& replicas, const catalog::ArrayInfo& coordinates,
                 BlockNumber block, const Done<bool>& done) {
  const layout::Layout layout(catalog::in_last_tier(cluster.map(), coordinates.layout));
  if (block == layout.block_count()) return done(true);
  const auto judge = [=, &cluster, &replicas](const Result<blocks::Read::Reply>& read) {
    if (read.code() == Code::kSplit)
      return check_whole(cluster, replicas, coordinates, block, done);
    if (!read.ok() && read.code() != Code::kCorrupt && read.code() != Code::kNotFound)
      return done(read.status());
    if (!read.ok() || read->front().stamp == blocks::Stamp{}) return done(false);
    check_whole(cluster, replicas, coordinates, block + 1, done);
  };
  const GroupId group = layout.group_of(block);
  cluster.call(blocks::Observe{group}, [=, &replicas](const Result<blocks::Observation>& seen) {
    if (!seen.ok()) return done(seen.status());
    replicas.read({group, seen->applied, coordinates.id, {{block}}}, judge);
  });
}

}  // namespace

void accept(Cluster& cluster, Calls& calls, Replicas& replicas, const catalog::ArrayInfo& array,
            Done<bool> done) {
  const Done<bool> edit = [&calls, array, done = std::move(done)](const Result<bool>& whole) {
    if (!whole.ok()) return done(whole);
    calls.edit(catalog::Accept{array.name, array.id, array.doubt.mark, !*whole},
               [whole, done](const Result<catalog::Outcome>& outcome) {
                 outcome.ok() ? done(whole) : done(outcome.status());
               });
  };
  const std::string reference(catalog::reference_in(array.attributes));
  if (!catalog::is_coordinates(reference)) return edit(true);
  cluster.call(catalog::Open{reference},
               [&cluster, &replicas, edit](const Result<catalog::ArrayInfo>& coordinates) {
                 if (coordinates.code() == Code::kNotFound) return edit(false);
                 if (!coordinates.ok()) return edit(coordinates.status());
                 cluster.refresh_map([=, &cluster, &replicas](const Result<Nothing>& refreshed) {
                   refreshed.ok() ? check_whole(cluster, replicas, *coordinates, 0, edit)
                                  : edit(refreshed.status());
                 });
               });
}

}  // namespace tarn::store
