#include <algorithm>
#include <deque>
#include <map>
#include <numeric>
#include <unordered_map>

#include "caller/dynamic/graphs/graph.hpp"
#include "caller/dynamic/graphs/stage.hpp"

namespace tarn::dynamic {
namespace {

constexpr Index kSamplesOfBox = 4;
// With the usual chunks, a node then has 8 GiB to do again after a fault.
constexpr Index kRoundsInLeg = 256;

// Which iteration runs each bundle, and so where its values are. Iterations that have not started
// may still be lent to other workers, as in any loop.
class Schedule {
 public:
  Schedule(const GraphJob& job, const Leg& leg) : job_(job), orders_(shares_) {
    std::map<Index, std::vector<const Work*>> stages;
    for (const Work* work : leg) stages[work->bundle.stage].push_back(work);
    for (const auto& [stage, all] : stages)
      rounds_.push_back((std::ssize(all) + shares_ - 1) / shares_);
    shelves_in_share_ = 1 + std::reduce(rounds_.begin(), rounds_.end());
    last_use_.assign(shares_ * shelves_in_share_, kForever);
    for (std::vector<std::string>& orders : orders_) orders.resize(shelves_in_share_ - 1);
    for (Index part = 0; part < std::ssize(job.parts); ++part) {
      std::vector<std::string>& shelf = orders_[part % shares_];
      places_[-1 - part] = {part % shares_ * shelves_in_share_, std::ssize(shelf)};
      shelf.push_back(job.parts[part]);
    }
    most_values_ = std::ssize(orders_.front());
    for (Index first = 0; const auto& [stage, all] : stages) {
      deal(all, first);
      first += rounds_[stage];
    }
    for (const Index task : job.wanted)
      if (makes(task)) last_use_[places_.at(task).shelf] = kForever;
  }

  Index shares() const { return shares_; }
  Index shelves_in_share() const { return shelves_in_share_; }
  Shelves shelves() const { return Shelves::sized_for(shares_ * shelves_in_share_, most_values_); }
  bool makes(Index task) const { return places_.contains(task); }
  Shelved place_of(Index value) const { return places_.at(value); }

  // In the open step.
  void run(const Shelves& shelves, const std::function<void()>& checkpoint) const {
    shelve_orders(shelves);
    Stage stage{job_.command, job_.common, job_.arrays, shelves, shares_, shelves_in_share_};
    stage.is_dead.resize(last_use_.size() / 8 + 1);
    for (Index number = 0; number < std::ssize(rounds_); ++number) {
      checkpoint();
      for (std::size_t shelf = 0; shelf < last_use_.size(); ++shelf)
        if (last_use_[shelf] < number) stage.is_dead[shelf / 8] |= 1 << shelf % 8;
      stage.run(job_.what, rounds_[number]);
      stage.first_order += rounds_[number];
    }
  }

 private:
  static constexpr Index kForever = std::numeric_limits<Index>::max();

  // A bundle goes to the share with most of its data, unless that has its equal part already.
  void deal(const std::vector<const Work*>& stage, Index first_round) {
    const Index rounds = rounds_[stage.front()->bundle.stage];
    std::vector<Index> given(shares_);
    for (const Work* work : stage) {
      const std::vector<Index> pull = pull_on(*work);
      const auto appeal = [&](Index s) {
        return std::tuple(given[s] < rounds, pull[s], -given[s]);
      };
      Index best = 0;
      for (Index share = 1; share < shares_; ++share)
        if (appeal(share) > appeal(best)) best = share;
      const Index round = first_round + given[best]++;
      orders_[best][round] = order_for(*work, best * shelves_in_share_ + 1 + round).packed();
    }
  }

  // The size of a value isn't known yet, so any box counts for more.
  std::vector<Index> pull_on(const Work& work) const {
    std::vector<Index> pull(shares_);
    for (const Index task : work.bundle.taken) ++pull[places_.at(task).shelf / shelves_in_share_];
    for (const auto& [array, box] : work.boxes) {
      const Index count = count_of(box.extents);
      for (Index sample = 0; sample < kSamplesOfBox && count > 0; ++sample) {
        Shape at = box.first;
        for (std::size_t a = 0; a < at.size(); ++a)
          at[a] += box.extents[a] * (2 * sample + 1) / (2 * kSamplesOfBox);
        pull[library::share_of(job_.arrays.at(array).slot(), widened(at, 0)) % shares_] += count;
      }
    }
    return pull;
  }

  Order order_for(const Work& work, Index shelf) {
    const Bundle& bundle = work.bundle;
    Order order{shelf, bundle.kept, {}, work.code};
    for (const Index part : work.parts) order.taken.push_back({-1 - part, places_.at(-1 - part)});
    for (const Index task : bundle.taken) {
      order.taken.push_back({task, places_.at(task)});
      last_use_[places_.at(task).shelf] = bundle.stage;
    }
    std::ranges::sort(order.taken, {}, &Order::Input::value);
    for (Index position = 0; const Index task : bundle.kept) places_[task] = {shelf, position++};
    most_values_ = std::max(most_values_, std::ssize(bundle.kept));
    return order;
  }

  void shelve_orders(const Shelves& shelves) const {
    std::vector<library::BoxValues> boxes;
    std::deque<ShelfWriter> writers;
    for (Index share = 0; share < shares_; ++share) {
      const std::vector<std::string>& orders = orders_[share];
      ShelfWriter& writer =
          writers.emplace_back(shelves, share * shelves_in_share_, orders.size(),
                               [&](const library::BoxValues& box) { boxes.push_back(box); });
      for (std::size_t k = 0; k < orders.size(); ++k)
        writer.add(k, std::as_bytes(std::span(orders[k])));
      writer.finish();
    }
    library::put_boxes(boxes);
  }

  const GraphJob& job_;
  const Index shares_ = library::share_count();
  std::vector<Index> rounds_;  // Of each stage.
  Index shelves_in_share_ = 0;
  Index most_values_ = 0;                         // On one shelf.
  std::vector<std::vector<std::string>> orders_;  // By share and round. Parts follow them.
  std::unordered_map<Index, Shelved> places_;
  std::vector<Index> last_use_;  // The stage, for each shelf.
};

struct NothingToSave {};

// Sets those of the wanted values that the leg makes.
void run_leg(const GraphJob& job, const Leg& leg, const std::function<void()>& checkpoint,
             std::vector<std::string>& values) {
  const Schedule schedule(job, leg);
  Shelves shelves = schedule.shelves();
  const auto array_for = [&](const Shelves::Store& store) {
    return library::TransientArray(schedule.shares(), schedule.shelves_in_share() * store.blocks,
                                   store.block_words);
  };
  const library::TransientArray small = array_for(shelves.small);
  const library::TransientArray large = array_for(shelves.large);
  shelves.small.slot = small.slot();
  shelves.large.slot = large.slot();
  try {
    in_one_snapshot([&] {
      schedule.run(shelves, checkpoint);
      for (std::size_t k = 0; k < values.size(); ++k) {
        checkpoint();
        if (schedule.makes(job.wanted[k]))
          values[k] = shelves.value_of(schedule.place_of(job.wanted[k]), detail::get);
      }
      if (job.targets.empty()) throw NothingToSave();
    });
  } catch (const NothingToSave&) {  // To give the step up spares it a commit.
  }
}

std::vector<detail::Slot> inputs_of(const GraphJob& job) {
  std::vector<detail::Slot> slots;
  for (Index k = 0; k < std::ssize(job.arrays); ++k)
    if (std::ranges::count(job.targets, k) == 0) slots.push_back(job.arrays[k].slot());
  return slots;
}

}  // namespace

// Each leg has its own snapshot. If those may differ, the graph runs again as one leg.
std::vector<std::string> run_graph(const GraphJob& job, const std::function<void()>& checkpoint) {
  std::vector<std::string> values(job.wanted.size());
  const std::vector<Leg> legs = cut_into_legs(job.work, kRoundsInLeg * library::share_count());
  if (legs.size() > 1) {
    const library::Unwritten inputs = library::unwritten_from_now(inputs_of(job));
    const auto keeps_to_inputs = [&](const Leg& leg) {
      run_leg(job, leg, checkpoint, values);
      return library::is_still_true(inputs);
    };
    if (std::ranges::all_of(legs, keeps_to_inputs)) return values;
  }
  for (const Leg& whole : cut_into_legs(job.work, job.work.size()))
    run_leg(job, whole, checkpoint, values);
  return values;
}

}  // namespace tarn::dynamic
