#include "history/run.hpp"

#include <algorithm>

namespace tarn::history {

Site& Run::count(Span::Kind kind, const std::string& what, double began, double ended,
                 bool is_lost) {
  const auto new_part = [&](double& known) {
    const double from = std::max(began, std::exchange(known, std::max(known, ended)));
    return std::max(ended - from, 0.0);
  };
  const bool is_loop = kind == Span::Kind::kLoop;
  const double in_loop = is_loop ? new_part(loops_ended) : 0;
  in_loops_s += in_loop;
  in_saves_s = std::max(in_saves_s + new_part(all_ended) - in_loop, 0.0);
  summary.loops += is_loop ? 1 : 0;
  if (is_lost) lost_s += ended - began;
  const auto known = is_loop ? sites.find(what) : sites.end();
  Site& site = known != sites.end()        ? known->second
               : !is_loop                  ? sites[kSaves]
               : sites.size() < kMostSites ? sites[what.substr(0, kLongestText)]
                                           : sites[kOtherLoops];
  ++site.runs;
  site.seconds += ended - began;
  return site;
}

void Run::keep(Span span, Site& site) {
  site.tail_s += span.busy.last - span.busy.half;
  site.split.add(span.split);
  site.bytes_sent += span.bytes_sent;
  site.bytes_fetched += span.bytes_fetched;
  span.what.resize(std::min(span.what.size(), kLongestText));
  spans.push_back(std::move(span));
  if (spans.size() > kMostSpans) spans.erase(std::ranges::min_element(spans, {}, &Span::seconds));
}

void Run::add(Setback setback) {
  ++summary.setbacks;
  setback.reason.resize(std::min(setback.reason.size(), kLongestText));
  if (setbacks.size() < kMostSetbacks) setbacks.push_back(std::move(setback));
}

}  // namespace tarn::history
