"""Wherever an outage meets an operation, what it throws and what `settle` then says agree with the arrays."""

import re

from _outage import OUTAGE, try_each
from rig import program

SOURCE = r"""
#include <cfenv>
#include <cstdio>
#include <map>
#include <numeric>
#include <tarn/files.hpp>
#include <tarn/tarn.hpp>
using namespace tarn;
extern "C" void cut_after(int messages);
extern "C" int reconnect(), messages_sent();

auto surely(const auto& work) {
  for (int left = 100;; --left) try { return work(); } catch (const Error&) { if (left == 0) throw; }
}
bool exists(const std::string& name) { return std::ranges::count(list(name), name, &Description::name); }

// Gives how the try ended.
std::string once(const std::function<void()>& work) {
  try {
    work();
    return reconnect(), "returned";
  } catch (const OutcomeUnknown& error) {
    reconnect();
    return surely([&] { return settle(error.id()); }) ? "applied" : "unapplied";
  } catch (const Error&) {
    return reconnect(), "failed";
  }
}
bool is_saved(const std::string& end) { return end == "returned" || end == "applied"; }
void exactly_once(const std::function<void()>& work) {
  surely([&] { if (!is_saved(once(work))) throw Error("the set-up keeps failing"); });
}

struct Operation {
  std::function<void()> run;
  std::function<long()> count;
  std::function<void()> prepare = [] {};
};

int main(int, char** words) {
  const std::string own = std::string(words[1]) + "/";
  const auto line = Domain(8).distributed(Distribution::cyclic, {1});
  const auto make = [&]<class T>(const std::string& name, T) {
    exactly_once([&] { create<T>(own + name, line); });
    return surely([&] { return open<T, 1>(own + name); });
  };
  const auto a = make("a", 0L), b = make("b", 0L);
  const auto f = make("f", 0.0);
  const auto hot = surely([] { return open<long, 1>("hot"); });
  std::string fresh;
  int made = 0;
  Saving earlier;
  const auto all_of = [](const Array<long, 1>& array) {
    const std::vector<long> values = array.get();
    return std::ranges::count(values, values[0]) == 8 ? values[0] : -1000;
  };
  const auto all = [&] { return all_of(a); };
  const auto first = [&] { return +a(0); };
  const auto is_made = [&] { return exists(fresh); };
  const auto is_gone = [&] { return !exists(fresh); };
  const auto make_it = [&] { create<long>(fresh, line); };
  const auto add = [](const Array<long, 1>& to) { for (Index k = 0; k < 8; ++k) to(k) += 1; };
  const auto after_step = [&](const std::function<void()>& run) {
    return [&, run] { earlier = step_async([&] { add(b); }), run(); };
  };
  const auto growing = [&] { create<long>(fresh, Domain(1, 8).distributed(Distribution::block, {1, 4})); };
  const auto length = [&] { return describe(fresh).extents[0]; };
  Coordinate large{.values = std::vector<double>(9000)};
  for (double& value : large.values) value = std::rand();
  const auto labelled = [&] { create<long>(fresh, Domain(9000), {{"dimensions", "x"}}); };
  const std::string file = std::string(words[1]) + ".nc";
  const auto exported = [&] { if (!std::filesystem::exists(file)) export_file(own + "a", file); };

  const std::map<std::string, Operation> operations{
    {"assign", {[&] { a(0) = a(0) + 1; }, first}},
    {"add", {[&] { a(0) += 1; }, first}},
    {"add-upward", {[&] { std::fesetround(FE_UPWARD), f(0) += 1; }, [&] { return long(f(0)); }}},
    {"fetch_add", {[&] { hot(0).fetch_add(1); }, [&] { return int(hot(0)); }}},
    {"exchange", {[&] { for (long seen = 0; !hot(1).compare_exchange(seen, seen + 1);); }, [&] { return int(hot(1)); }}},
    {"multiply", {[&] { hot(2) *= 3UL; }, [&] {
      long count = 0;
      for (unsigned power = 1, held = hot(2); power != held; power *= 3) ++count;
      return count;
    }}},
    {"put", {[&] { a.put(std::vector<long>(8, a(0) + 1)); }, all}},
    {"forall", {[&] { forall(line, [=](Index k) { a(k) += 1; }); }, all}},
    {"on", {[&] { on(a(0), [=] { a(0) += 1; }); }, first}},
    {"reduce", {[&] { reduce(line, sum, [=](Index k) { a(k) += 1; return k; }); }, all}},
    {"step", {[&] { step([&] { add(a), step([&] { create<long>(own + std::to_string(++made), line); }); }); }, all}},
    {"named-step", {[&] { step(named(fresh), [&] { add(a), set_attributes(own + "b", {{"at", fresh}}); }); }, all}},
    {"exclusive-step", {[&] { step(exclusive(a), [&] { a(0) = a(0) + 1; }); }, first}},
    {"add-after-step", {after_step([&] { a(0) += 1; }), first}},
    {"create-after-step", {after_step(make_it), is_made}},
    {"step-after-step", {after_step([&] { step([&] { add(a); }); }), all}},
    {"wait-after-step", {after_step([&] { step_async([&] { add(a); }).wait(); }), all}},
    {"create", {make_it, is_made}},
    {"remove", {[&] { tarn::remove(fresh); }, is_gone, make_it}},
    {"remove_now", {[&] { remove_now(fresh); }, is_gone, make_it}},
    {"rename", {[&] { tarn::rename(fresh, fresh + "+"); }, is_gone, make_it}},
    {"copy", {[&] { tarn::copy(own + "a", fresh); }, is_made}},
    {"tag", {[&] { create_tag(fresh, "v"); }, [&] { return exists(fresh + "@v"); }, make_it}},
    {"undelete", {[&] { undelete(fresh); }, is_made, [&] { if (is_gone()) exactly_once(make_it); tarn::remove(fresh); }}},
    {"attributes", {[&] { set_attributes(own + "a", {{fresh, "1"}}); }, [&] { return describe(own + "a").attributes.size(); }}},
    {"share", {[&] { share(fresh, "*", Right::read); }, [&] { return describe(fresh).shares.size(); }, make_it}},
    {"extend", {[&] { extend<long, 2>(fresh, 1, [](const auto& longer, Index at) { longer(at, 0) = 1; }); }, length, growing}},
    {"coordinate", {[&] { set_coordinate(fresh, "x", large); }, [&] { return describe(fresh).attributes.size(); }, labelled}},
    {"import", {[&] { import_file(file, "a", fresh); }, is_made, exported}},
  };
  const Operation& operation = operations.at(words[1]);
  long earlier_steps = 0;
  const auto attempt = [&](int messages) {
    fresh = own + "new-" + std::to_string(++made);
    exactly_once(operation.prepare);
    const long before = surely(operation.count), first = messages_sent();
    cut_after(messages);
    const std::string how = once(operation.run);
    const int sent = messages_sent() - first;
    bool had_earlier = true;
    if (is_saved(once([&] { had_earlier = std::exchange(earlier, {}).wait(); }))) earlier_steps += had_earlier;
    if (surely([&] { return all_of(b); }) != earlier_steps) std::puts("wrong earlier step");
    std::printf("%s %ld\n", how.c_str(), surely(operation.count) - before), std::fflush(stdout);
    return sent;
  };
  const std::time_t end = std::time(nullptr) + 120;
  attempt(0);
  for (int messages = std::min(attempt(0), attempt(0)) + 7; messages > 0; --messages) {  // Renewals count too.
    attempt(messages), attempt(0);  // That brings the connections and workers back.
    if (std::time(nullptr) > end) break;
  }
}
"""
try_each(re.findall(r'^    \{"([\w-]+)"', SOURCE, re.M), program(SOURCE, "-O0", OUTAGE))
