#include "caller/library/publication.hpp"

#include <numeric>

#include "caller/library/arrays.hpp"
#include "caller/library/jobs.hpp"
#include "caller/library/runtime.hpp"
#include "caller/library/saves.hpp"
#include "caller/library/step_names.hpp"
#include "store/blocks/backups.hpp"

namespace tarn::library {
namespace {

// Whether a job could go on with one array in place of the other. It could not with a summary,
// which would otherwise carry years of receipts.
bool could_stand_for(const catalog::LayoutSpec& one, const catalog::LayoutSpec& other) {
  const auto elements = [](const catalog::LayoutSpec& layout) {
    return std::accumulate(layout.extents.begin(), layout.extents.end(), Index{1},
                           std::multiplies());
  };
  return one.rank >= other.rank || elements(one) == elements(other);
}

class Publisher {
 public:
  explicit Publisher(const Publication& wanted) : wanted_(wanted) {
    for (const auto& [pending, name] : wanted.pending_and_final) {
      if (std::ranges::count(wanted.replaced, name, &Record::name) == 0 || name.starts_with('.'))
        check_new_name(kWhat, name);
      edit_.renames.push_back({pending, name});
    }
    for (const Record& old : wanted.replaced) edit_.replacing.lengths[old.id] = old.layout.length();
  }

  bool run() {
    if (wanted_.step != nullptr && !begin_step()) return false;
    for (const auto& [pending, name] : wanted_.pending_and_final) {
      pass_receipts_to(pending, name);
      if (wanted_.step == nullptr && is_in_job()) leave_trace(record_of(pending), name);
    }
    check(kWhat, wanted_.step != nullptr ? send_with_mark() : send({}));
    for (const auto& [old, length] : edit_.replacing.lengths) program_.arrays.forget(old);
    if (!wanted_.replaced.empty()) program_.note_garbage();
    return true;
  }

 private:
  static constexpr std::string_view kWhat = "naming a new array";
  static constexpr std::size_t kSpareMarkNames = 16;

  store::Placed placed(const Record& array) const {
    return store::Placed::of(array, *program_.connection->map());
  }

  // The step is judged as if it wrote the arrays that it replaces.
  bool begin_step() {
    std::vector<store::Placed> written;
    for (const Record& old : wanted_.replaced) {
      check_sound(old);
      written.push_back(placed(old));
    }
    const store::Placed mark = placed(record_of(wanted_.mark));
    if (written.empty()) written.push_back(mark);
    const std::optional<store::Naming> naming = wanted_.step->naming_for(written);
    if (!naming) return false;
    holder_.attempt = naming->attempt;
    edit_.terms.is_new_step = true;
    note_written(mark, blocks::kStepMark);
    leave_badge(mark);
    return true;
  }

  void note_written(const store::Placed& array, const std::string& name) {
    holder_.wrote[array.array] = name;
    holder_.attempt.terms.spread[array.array] = array.group_numbers();
  }

  const store::ReceiptKeys& receipts_of(const std::shared_ptr<const Ancestor>& ancestor) {
    const auto key =
        std::pair(ancestor->array()->spec.id, ancestor->is_fixed() ? ancestor : nullptr);
    if (!receipts_.contains(key)) receipts_[key] = checked(kWhat, ancestor->receipts());
    return receipts_[key];
  }

  store::ReceiptKeys inherited_by(const Record& made, const std::string& name,
                                  const Lineage& lineage, std::optional<ArrayId> replaced) {
    store::ReceiptKeys keys = lineage.from_files;
    for (const auto& [id, ancestor] : lineage.ancestors) {
      if (id != replaced && !could_stand_for(made.layout, ancestor->array()->spec.layout)) continue;
      for (const blocks::ReceiptKey& key : receipts_of(ancestor))
        if (goes_with_values(key) || key == blocks::Receipts::trace_of(key, name)) keys.insert(key);
    }
    return keys;
  }

  // The old array's Python steps pass to the new one if that holds them all. They also count as
  // saved if it is overwritten on purpose: by a later step, or by a transaction that has read it.
  void pass_names_on(const Record& old, const store::Placed& target,
                     const store::ReceiptKeys& keys) {
    store::ReceiptKeys held =
        receipts_of(std::make_shared<Ancestor>(program_.arrays.make_unlisted(old)));
    // Once they are in all groups, they no longer show that a loss took part of a step.
    if (held.contains(blocks::Receipts::kAcceptedLoss)) return;
    std::erase_if(
        held, [](const auto& key) { return key.exact.kind != blocks::ReceiptKey::Kind::kPython; });
    if (std::ranges::includes(keys, held)) {
      edit_.terms.successors[target.array] = target.group_numbers();
    } else if (is_overwritten(old)) {
      edit_.terms.successors[target.array] = {};
    }
  }

  bool is_overwritten(const Record& old) const {
    return wanted_.step != nullptr || reads_.blocks.contains(old.id);
  }

  // An array holds the steps of those that its values came from.
  void pass_receipts_to(const std::string& pending, const std::string& name) {
    if (!wanted_.lineages.contains(name)) return;
    Lineage lineage = wanted_.lineages.at(name);
    if (lineage.is_incomplete) lineage.add(wanted_.exposed);
    if (lineage.ancestors.empty() && lineage.from_files.empty() && reads_.blocks.empty() &&
        wanted_.step == nullptr)
      return;
    const Record made = record_of(pending);
    const store::Placed target = placed(made);
    const auto old = std::ranges::find(wanted_.replaced, name, &Record::name);
    const bool replaces = old != wanted_.replaced.end();
    store::ReceiptKeys keys =
        inherited_by(made, name, lineage, replaces ? std::optional(old->id) : std::nullopt);
    if (replaces && (is_overwritten(*old) || lineage.ancestors.contains(old->id)))
      pass_names_on(*old, target, keys);
    if (wanted_.step != nullptr) {
      note_written(target, name);
      keys.erase(blocks::Receipts::kAcceptedLoss);
      const auto key_of = [this](const std::string& step) {
        return blocks::Receipts::key_of(blocks::private_name(step, program_.connection->user()));
      };
      for (const std::string& result : wanted_.step->redone())
        if (const auto key = key_of(result)) keys.insert(*key);
      const auto own = key_of(wanted_.step->name());
      if (own && keys.erase(*own) > 0 && !wanted_.step->is_asked_again())
        raise(kWhat, store::saved_in_original());
    }
    checked(kWhat, program_.connection->ask([&](store::Client& store, auto done) {
      store::add_receipts(store.cluster(), target, std::move(keys), std::move(done));
    }));
  }

  Status send(const std::string& step) {
    const auto publish = [&](store::Client& store, auto done) {
      store.publish_as(step, holder_, edit_, reads_, std::move(done));
    };
    return program_.connection->ask(publish).status();
  }

  Status send_with_mark() {
    const NamedTry& step = *wanted_.step;
    std::string& name =
        edit_.renames.emplace_back(catalog::Rename{wanted_.mark, step.usual_mark_name()}).to;
    check_new_name(kWhat, name);
    if (const std::optional<ArrayId> old = step.mark()) {
      name = name_now(*old).value_or(name);
      edit_.replacing.lengths[*old] = 1;
      return send(step.name());
    }
    // Other users' steps may have the same name.
    const std::size_t users = program_.connection->map()->users.size();
    for (std::size_t number = 2; number < users + kSpareMarkNames; ++number) {
      if (!is_taken(name)) {
        Status status = send(step.name());
        if ((status.code != Code::kExists && status.code != Code::kDenied &&
             status.code != Code::kConflict) ||
            !is_taken(name))
          return status;
      }
      name = fmt::format("{}~{}", step.usual_mark_name(), number);
    }
    return send(step.name());
  }

  bool is_taken(const std::string& name) const {
    const Result<Record> array = program_.connection->ask<Record>(
        [&](store::Client& store, auto done) { store.open(name, std::move(done)); });
    return array.ok() || array.code() == Code::kDenied;
  }

  loops::Program& program_ = program(kWhat);
  const Publication& wanted_;
  const store::Unchanged reads_ = wanted_.inputs ? *wanted_.inputs : store::Unchanged{};
  catalog::Publish edit_{.terms = {wanted_.premises, true}};
  blocks::NameHolder holder_;
  std::map<std::pair<ArrayId, std::shared_ptr<const Ancestor>>, store::ReceiptKeys> receipts_;
};

}  // namespace

bool publish(const Publication& publication) {
  finish_saves();
  return Publisher(publication).run();
}

}  // namespace tarn::library
