#pragma once

#include <string>
#include <vector>

#include "doctor/readings.hpp"
#include "model/cluster.hpp"
#include "model/federation.hpp"
#include "model/plan.hpp"

namespace tw::doctor {

enum class Grade : std::uint8_t { ok, warning, failed };

struct Finding {
  std::string subject;
  Grade grade = Grade::ok;
  std::string measured;
  std::string advice;  // Empty if it is ok.
};

/// Judges a host against the cluster's `hop`, `reserve` and `max_skew`.
std::vector<Finding> judge_host(const Readings& readings, const Cluster& cluster);

/// Judges whether the federation's budgets and logs would fit if every host were like this one.
std::vector<Finding> judge_federation(const Readings& readings, const Cluster& cluster,
                                      const Federation& federation, const Plan& plan);

}  // namespace tw::doctor
