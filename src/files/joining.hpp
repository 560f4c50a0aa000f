// How fields that agree become one. Both a join and an append follow these rules.
#pragma once

#include "files/merged_attributes.hpp"
#include "files/time_scales.hpp"

namespace tarn::files {

std::optional<std::size_t> axis_of(const Variable& variable, const std::string& dimension);

ElementType common_type(ElementType a, ElementType b);

// A grid mapping is its attributes, but xarray's concat repeats its value along time. This leaves
// one value.
void make_mappings_single(Field& field, const std::string& time);

// Where the times of a later field would become fractions, gives that label of `first` the coarsest
// units in which all are whole. A rounded fraction could be read as the minute before.
void refine_times(Field& first, const std::vector<const Field*>& later, const std::string& time);

// A variable's values in another type, and on another scale if they are times. Throws if that would
// round any but a time that is a fraction already.
Values converted(Values values, const TimeScale& from, const TimeScale& to, ElementType type);

// A label that lies along time in each part. It has the first's units, and a type that holds all.
Label joined_label(const std::vector<const Field*>& parts, const std::string& name,
                   const std::string& time);

}  // namespace tarn::files
