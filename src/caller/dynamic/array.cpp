#include "caller/dynamic/array.hpp"

#include <atomic>
#include <chrono>
#include <exception>
#include <mutex>
#include <random>
#include <set>
#include <thread>

#include "caller/library/private_results.hpp"
#include "caller/library/records.hpp"
#include "store/catalog/hidden_names.hpp"
#include "tarn/error.hpp"
#include "tarn/step.hpp"

namespace tarn::dynamic {

Box<kMaxRank> box_of(const Region& region) {
  return {widened(region.first, 0), widened(region.extents, 1)};
}

detail::AnyDomain domain_of(const Shape& extents, Distribution distribution, const Shape& block) {
  if (!block.empty() && block.size() != extents.size())
    throw Error("a block shape needs one extent for each axis of the array");
  return {static_cast<int>(extents.size()), distribution, widened(extents, 1),
          block.empty() ? Point<kMaxRank>{} : widened(block, 1)};
}

Array Array::create(const std::string& name, ElementType type, const Shape& extents,
                    const Attributes& attributes, Distribution distribution, const Shape& block) {
  return {detail::create(name, type, domain_of(extents, distribution, block), attributes), type};
}

Array Array::open(const std::string& name) {
  const library::Opened opened = library::open(name);
  return {opened.handle, opened.record.type};
}

void Array::get(const Region& region, std::span<std::byte> values) const {
  detail::get(array_.slot, box_of(region), values);
}

void Array::put(const Region& region, std::span<const std::byte> values) const {
  detail::put(array_.slot, box_of(region), values);
}

Shape growing_block(const Shape& extents) {
  Shape block(extents.size());
  if (!block.empty()) block.front() = 1;
  return block;
}

Point<kMaxRank> widened(const Shape& shape, Index fill) {
  if (shape.empty() || shape.size() > kMaxRank)
    throw Error("an array has from 1 to 4 axes, not " + std::to_string(shape.size()));
  Point<kMaxRank> wide{fill, fill, fill, fill};
  std::ranges::copy_backward(shape, wide.end());
  return wide;
}

void in_one_snapshot(const std::function<void()>& work) {
  while (true) {
    try {
      return step([&] {
        library::keep_results_of_snapshot();
        work();
      });
    } catch (const Conflict&) {  // A fault has cost it its snapshot.
    }
  }
}

std::string unique_token() {
  std::random_device random;
  std::string token(24, '0');
  for (char& digit : token) digit = "0123456789abcdef"[random() % 16];
  return token;
}

namespace {

// Renews the leases of this program's pending arrays. It is never destroyed.
class Leases {
 public:
  static Leases& all() {
    static auto& leases = *new Leases;
    return leases;
  }
  void add(const std::string& name) {
    const std::lock_guard lock(mutex_);
    names_.insert(name);
  }
  void drop(const std::string& name) {
    const std::lock_guard lock(mutex_);
    names_.erase(name);
  }

 private:
  Leases() {
    std::thread([this] {
      while (true) {
        std::this_thread::sleep_for(std::chrono::minutes(1));
        renew();
      }
    }).detach();
    std::thread([this] {  // A renewal may wait for a long save.
      while (true) {
        std::this_thread::sleep_for(std::chrono::seconds(1));
        try {
          if (const std::set<std::string> held = names(); !held.empty()) library::show_use_of(held);
        } catch (const Error&) {  // The program itself is told why it has no cluster.
        }
      }
    })
        .detach();
  }

  std::set<std::string> names() {
    const std::lock_guard lock(mutex_);
    return names_;
  }

  void renew() {
    for (const std::string& name : names()) {
      try {
        set_attributes(name, {});
      } catch (const Error&) {  // No array has the name just now, or the next try will do.
      }
    }
  }

  std::mutex mutex_;
  std::set<std::string> names_;
};

}  // namespace

void tidy_up(const std::function<void()>& removal) {
  using Clock = std::chrono::steady_clock;
  constexpr auto kLongWait = std::chrono::seconds(10);  // A refusal comes sooner.
  constexpr auto kRest = std::chrono::seconds(2);
  static std::atomic<Clock::time_point> resting_until{Clock::time_point::min()};
  static std::atomic<Clock::time_point> answering_until{Clock::time_point::min()};
  const Clock::time_point began = Clock::now();
  if (began < resting_until.load()) return;
  try {
    // The error that is on its way out may come of a long wait already.
    if (std::uncaught_exceptions() > 0 && began >= answering_until.load()) {
      const bool answers = library::does_catalog_answer();
      (answers ? answering_until : resting_until) = Clock::now() + kRest;
      if (!answers) return;
    }
    removal();
  } catch (const Error&) {
    if (Clock::now() - began > kLongWait) resting_until = Clock::now() + kRest;
  }
}

PendingName::PendingName() : text_(library::hidden_name(catalog::kLeasedPrefix)) {
  Leases::all().add(text_);
}

PendingName::~PendingName() {
  Leases::all().drop(text_);
  if (is_held_) tidy_up([&] { remove(text_); });
}

}  // namespace tarn::dynamic
