#include "store/client/copier.hpp"

#include "base/layout/layout.hpp"
#include "store/catalog/tiers.hpp"
#include "store/client/quota.hpp"

namespace tarn::store {
namespace {

constexpr int kFewestTriesToCopy = 8;

// Its functions are in the order of a try. Nothing that a failed try did is ever seen.
class Copier : public std::enable_shared_from_this<Copier> {
 public:
  Copier(Client& client, Cluster& cluster, Calls& calls, catalog::StartCopy start, Done<> done)
      : client_(client),
        cluster_(cluster),
        calls_(calls),
        start_(std::move(start)),
        done_(std::move(done)) {}

  // The first try holds nobody up. Later ones keep the originals still for a moment.
  void begin_try() {
    ++tries_;
    start_.token = cluster_.scheduler().random() | 1;
    catalog::Pause pause{start_.token};
    for (const catalog::Draft& draft : drafts_) pause.arrays.insert(draft.original.array);
    has_paused_ = !pause.arrays.empty();
    if (!has_paused_) return make_drafts();
    client_.pause(pause, [self = shared_from_this()](const auto& paused) {
      paused.ok() ? self->make_drafts() : self->done_(paused.status());
    });
  }

 private:
  template <class T = Nothing>
  Done<T> then(void (Copier::*next)()) {
    return [self = shared_from_this(), next](const Result<T>& result) {
      result.ok() ? (*self.*next)() : self->end_try(result.status());
    };
  }
  template <class T>
  Done<T> then(void (Copier::*next)(T)) {
    return [self = shared_from_this(), next](Result<T> result) {
      result.ok() ? (*self.*next)(std::move(*result)) : self->end_try(result.status());
    };
  }

  void make_drafts() {
    edit_within_quota(
        cluster_, calls_, start_,
        [self = shared_from_this()](const Result<catalog::Outcome>& started) {
          if (started.ok())
            return self->cluster_.call(catalog::ReadCopy{self->start_.token},
                                       self->then(&Copier::await_map));
          self->let_go();
          if (started.code() != Code::kOutcomeUnknown) return self->done_(started.status());
          self->done_(fault(Code::kNoMajority,
                            "most of the catalog's nodes don't answer. Nothing was copied"));
        });
  }

  void await_map(catalog::Copying copying) {
    drafts_ = std::move(copying.drafts);
    const auto has_groups = [self = shared_from_this()](const catalog::ClusterMap& map) {
      return std::ranges::all_of(self->drafts_, [&](const catalog::Draft& draft) {
        return catalog::has_groups_for(map, draft.layout);
      });
    };
    cluster_.await_map(has_groups, then(&Copier::lock));
  }

  void lock() {
    scope_.clear();
    for (const catalog::Draft& draft : drafts_) {
      auto groups = layout::Layout(catalog::in_last_tier(cluster_.map(), draft.layout)).groups();
      if (!groups.empty()) scope_[draft.original.array] = std::move(groups);
    }
    if (scope_.empty()) return check_drafts();
    tries_ == 1 ? observe({}) : client_.lock_briefly(scope_, then(&Copier::observe));
  }

  void observe(Locks locks) {
    locks_ = std::move(locks.hold);
    client_.snapshot(scope_, {}, locks_ ? std::optional(locks.id) : std::nullopt,
                     then(&Copier::begin_clones));
  }

  void begin_clones(Snapshot snapshot) {
    std::map<GroupId, blocks::BeginClones> by_group;
    for (const catalog::Draft& draft : drafts_) {
      for (const GroupId group : scope_[draft.original.array])
        by_group[group].clones[draft.array] = draft.original;
    }
    begun_.clear();
    for (auto& [group, request] : by_group)
      begun_.push_back({group, snapshot.index[group], std::move(request.clones)});
    cluster_.call_all(begun_, then<std::vector<Nothing>>(&Copier::check_drafts));
  }

  void check_drafts() {
    locks_.reset();
    cluster_.call(catalog::ReadCopy{start_.token}, then(&Copier::finish_clones));
  }

  // The names, lengths and attributes must have held from before the snapshot until after it.
  void finish_clones(catalog::Copying copying) {
    drafts_ = std::move(copying.drafts);
    if (copying.is_outdated) return end_try({Code::kConflict});
    let_go();
    std::vector<blocks::FinishClones> requests;
    for (const blocks::BeginClones& begun : begun_) {
      requests.push_back({begun.group});
      for (const auto& [clone, original] : begun.clones) requests.back().clones.push_back(clone);
    }
    cluster_.call_all(requests, then<std::vector<Nothing>>(&Copier::publish));
  }

  void publish() {
    calls_.edit(catalog::EndCopy{start_.token, true},
                [self = shared_from_this()](const auto& ended) {
                  ended.ok() ? self->done_(Nothing{}) : self->go_on_after(ended.status());
                });
  }

  void let_go() {
    locks_.reset();
    if (std::exchange(has_paused_, false)) client_.pause({start_.token}, [](const auto&) {});
  }

  void end_try(const Status& failure) {
    let_go();
    calls_.edit(catalog::EndCopy{start_.token},
                [self = shared_from_this(), failure](const auto&) { self->go_on_after(failure); });
  }

  void go_on_after(const Status& failure) {
    const Code code = failure.code;
    if (code != Code::kConflict && code != Code::kNotFound && code != Code::kSplit)
      return done_(failure);
    if (tries_ < kFewestTriesToCopy || cluster_.scheduler().now() < give_up_at_) return begin_try();
    done_(fault(Code::kConflict,
                "other programs keep making, removing or changing the arrays. Nothing was copied"));
  }

  Client& client_;
  Cluster& cluster_;
  Calls& calls_;
  catalog::StartCopy start_;
  Done<> done_;
  Time give_up_at_ = cluster_.scheduler().now() + cluster_.options().deadline;
  int tries_ = 0;
  bool has_paused_ = false;
  std::vector<catalog::Draft> drafts_;
  Scope scope_;
  Hold locks_;
  std::vector<blocks::BeginClones> begun_;
};

}  // namespace

void copy(Client& client, Cluster& cluster, Calls& calls, catalog::StartCopy start, Done<> done) {
  std::make_shared<Copier>(client, cluster, calls, std::move(start), std::move(done))->begin_try();
}

}  // namespace tarn::store
