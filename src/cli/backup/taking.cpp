// Takes a backup, in *passes*. Each saves a new snapshot, but for what the last one has saved. A
// second is needed only if the snapshot is lost before it has been read.
#include "base/layout/layout.hpp"
#include "cli/backup/actions.hpp"
#include "cli/backup/inspection.hpp"
#include "cli/backup/instant.hpp"
#include "cli/survey.hpp"
#include "store/catalog/limits.hpp"
#include "store/catalog/tiers.hpp"

namespace tarn::cli {
namespace {

class BackupRun {
 public:
  BackupRun(Crew& crew, const backup::order::Attempt& attempt) : crew_(crew), attempt_(attempt) {}

  Status take(const backup::order::Survey::Reply& found, Reuse reuse) {
    constexpr int kPassesBeforePausing = 2;
    constexpr int kMostPasses = 20;
    origin_ = {.founding = found.founding, .is_adopted = found.is_adopted};
    if (reuse != Reuse::kNone)
      if (Status checked = check_base(found, reuse); !checked.ok()) return checked;
    for (int pass = 0; pass < kMostPasses; ++pass) {
      std::optional<CatalogPause> pause;
      is_urgent_ = pass >= kPassesBeforePausing;
      if (is_urgent_) pause.emplace(crew_);
      if (Status saved = save_snapshot(pass == 0 ? "Backing up" : "Catching up"); !saved.ok())
        return saved;
      pause.reset();
      if (lack_.ok()) return finish();
    }
    return fault(Code::kBusy, "none of {} snapshots lasted until it was saved ({})", kMostPasses,
                 lack_.message);
  }

 private:
  // This comes before the snapshot, which would otherwise be held for as long as it takes.
  Status check_base(const backup::order::Survey::Reply& found, Reuse reuse) {
    const Result<Shelf> shelf = Shelf::read(crew_, found);
    if (!shelf.ok()) return shelf.status();
    const std::optional<backup::Number> base = shelf->base();
    if (!base) return {};
    Inspection inspection(crew_, reuse == Reuse::kThoseOfTheRightSize);
    const auto findings = inspection.add(*shelf, *base);
    if (!findings.ok()) return findings.status();
    if (!findings->empty()) {
      fmt::print("Backup {} is damaged, so this one does without these files:\n  {}\n", *base,
                 fmt::join(*findings, "\n  "));
    }
    for (const auto& [file, damage] : inspection.files())
      if (!damage.empty()) damaged_.insert(file);
    manifest_.indices = shelf->backups().at(*base).manifest.indices;
    std::erase_if(manifest_.indices,
                  [&](const auto& item) { return damaged_.contains(item.second); });
    return {};
  }

  // Any index will do, as a block is taken from it only if its stamp shows it to be the same.
  std::optional<backup::FileId> base_for(GroupId group) {
    if (manifest_.indices.contains(group)) return manifest_.indices.at(group);
    for (const auto& [earlier, index] : manifest_.indices) {
      const catalog::ClusterMap& map = crew_.store().map();
      if (earlier < group && heirs_of(map, earlier, tier_of(map, group)).contains(group))
        return index;
    }
    return std::nullopt;
  }

  // A group's packs were written by itself, or by one that has split since.
  std::set<backup::FileId> damaged_for(GroupId group) {
    const catalog::GroupRange tier = tier_of(crew_.store().map(), group);
    std::set<backup::FileId> files;
    for (const backup::FileId& file : damaged_)
      if (file.group == group || !tier.contains(file.group)) files.insert(file);
    return files;
  }

  // Small arrays go first, as they are the likeliest to be removed soon.
  std::vector<backup::order::SaveGroup> orders_for(const Instant& instant) {
    std::multimap<std::uint64_t, const catalog::ArrayInfo*> by_size;
    for (const catalog::ArrayInfo& array : instant.contents.arrays)
      if (instant.scope.contains(array.id)) by_size.emplace(catalog::bytes_of(array), &array);
    std::map<GroupId, std::vector<backup::order::ArrayBlocks>> held;
    for (const auto& [bytes, array] : by_size) {
      const layout::Layout layout(array->layout);
      for (const GroupId group : instant.scope.at(array->id))
        held[group].push_back({array->id, layout.block_shape(array->type), layout.block_count()});
    }
    std::vector<backup::order::SaveGroup> orders;
    for (auto& [group, arrays] : held) {
      if (const LogIndex at = instant.snapshot.index.at(group); at > 0)
        orders.push_back({attempt_, group, at, std::move(arrays), base_for(group),
                          damaged_for(group), is_urgent_});
    }
    return orders;
  }

  Status save_snapshot(const std::string& label) {
    Result<Instant> instant = take_instant(crew_);
    if (!instant.ok()) return instant.status();
    const std::vector<backup::order::SaveGroup> orders = orders_for(*instant);
    manifest_ = {.cluster = crew_.store().file().id,
                 .taken_s = crew_.loop().unix_seconds(),
                 .contents = std::move(instant->contents)};
    for (const auto& [array, groups] : instant->scope)
      for (const GroupId group : groups) manifest_.contents.spread.groups[array].add(number(group));
    const auto replies = crew_.run_all(orders, label);
    if (!replies.ok()) return replies.status();
    lack_ = {};
    for (std::size_t k = 0; k < orders.size(); ++k) {
      const backup::order::SaveGroup::Reply& reply = (*replies)[k];
      if (reply.unreadable) return has_lost_block(*reply.unreadable);
      manifest_.indices[orders[k].group] = reply.index;
      manifest_.bytes += reply.bytes;
      written_bytes_ += reply.written_bytes;
      if (!reply.lack.ok()) lack_ = reply.lack;
    }
    return {};
  }

  Status has_lost_block(ArrayId id) const {
    const std::vector<catalog::ArrayInfo>& arrays = manifest_.contents.arrays;
    const auto array = std::ranges::find(arrays, id, &catalog::ArrayInfo::id);
    TARN_CHECK(array != arrays.end());
    return fault(Code::kCorrupt,
                 "\"{}\" of {} has a block that no replica can read, so no backup can hold it. "
                 "Overwrite or remove that array",
                 array->name, array->owner.empty() ? "the operator" : array->owner);
  }

  Status save_contents() {
    constexpr std::size_t kPartBytes = std::size_t{1} << 20;
    manifest_.later = origin_;
    manifest_.later.arrays = backup::count_arrays(manifest_.contents.arrays);
    const Buffer bytes = wire::encode_flat(std::exchange(manifest_.contents, {}));
    if (!backup::decode_contents(bytes).ok())
      return fault(Code::kInvalid, "the catalog has an array that no restore would accept");
    std::vector<backup::order::SavePart> orders;
    for (std::size_t first = 0; first < bytes.size(); first += kPartBytes) {
      const Buffer part = bytes.slice(first, std::min(kPartBytes, bytes.size() - first));
      orders.push_back({attempt_, storage::Blob::of(part)});
    }
    auto parts = crew_.run_all(orders);
    if (parts.ok()) manifest_.later.parts = std::move(*parts);
    written_bytes_ += 2 * bytes.size();
    return parts.status();
  }

  Status finish() {
    if (Status saved = save_contents(); !saved.ok()) return saved;
    const backup::order::Finish order{attempt_, backup::as_blobs(manifest_)};
    if (const auto finished = crew_.run(order); !finished.ok()) return finished.status();
    fmt::print("Backup {} holds {}, {} encoded, as of {}. Wrote {} in {:.1f} s.\n", attempt_.number,
               count_of(manifest_.later.arrays), format_bytes(manifest_.bytes), time_of(manifest_),
               format_bytes(written_bytes_ + 2 * order.manifest.front().bytes.size()),
               std::chrono::duration<double>(crew_.loop().now() - began_).count());
    return {};
  }

  Crew& crew_;
  backup::order::Attempt attempt_;
  Time began_ = crew_.loop().now();
  backup::Manifest::Later origin_;
  std::set<backup::FileId> damaged_;
  backup::Manifest manifest_;
  bool is_urgent_ = false;
  Status lack_;
  std::uint64_t written_bytes_ = 0;
};

// Each beat goes to a node that has answered the last, or else to a few at random.
void keep_pulse(Crew& crew, const backup::order::Attempt& attempt) {
  constexpr int kNodesTried = 3;
  const Buffer order = wire::encode_flat(backup::Order(backup::order::Pulse{attempt}));
  const auto answered = std::make_shared<std::optional<NodeId>>();
  const auto beat = [&crew, order, answered](NodeId node) {
    crew.send(node, 0, order, [answered, node](const Result<Buffer>& reply) {
      if (reply.ok()) *answered = node;
    });
  };
  crew.repeat(backup::Watch::kInterval, [&crew, answered, beat] {
    if (const std::optional<NodeId> node = std::exchange(*answered, std::nullopt))
      return beat(*node);
    const std::vector<catalog::Member>& members = crew.store().map().members;
    for (int k = 0; k < kNodesTried; ++k) beat(members[crew.loop().random() % members.size()].id);
  });
}

}  // namespace

Status take_backup(Crew& crew, Reuse reuse) {
  const auto found = crew.enter(backup::order::Survey{.takes_pulse = true});
  if (!found.ok()) return found.status();
  if (found->is_running)
    return fault(Code::kBusy, "backup {} is still being written to {}", found->last, crew.folder());
  const backup::order::Attempt attempt{found->last + 1, crew.loop().random()};
  const auto begun = crew.enter(backup::order::Begin{attempt});
  if (!begun.ok()) return begun.status();
  keep_pulse(crew, attempt);
  Status taken = BackupRun(crew, attempt).take(*begun, reuse);
  std::ignore = crew.store().ask(&store::Client::drain);  // The nodes then let the snapshot go.
  if (taken.ok()) return taken;
  if (taken.code != Code::kUnreachable && taken.code != Code::kNoMajority)
    std::ignore = crew.run(backup::order::GiveUp{attempt});
  return reworded(taken, "{}. Earlier backups are as they were", taken.message);
}

}  // namespace tarn::cli
