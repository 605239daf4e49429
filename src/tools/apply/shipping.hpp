#pragma once

// Brings modules to the nodes of a running federation.

#include "apply/edit.hpp"
#include "client/node_call.hpp"
#include "client/survey.hpp"
#include "folder/code_bundle.hpp"

namespace tw::apply {

Code code_of(const abi::Catalog& catalog);

/// The nodes that have answered a survey.
class Nodes {
 public:
  /// `survey` outlives this. `identity` is empty where there are no certificates.
  Nodes(const client::Survey& survey, const std::filesystem::path& identity, Duration patience);

  /// Has each keep and load those of the catalog's modules. Returns their objections.
  [[nodiscard]] std::vector<std::string> ship(const abi::Catalog& catalog, const std::set<CodeId>& modules,
                                              bool only_keeps = false) const;

  /// Whether any keeps that module. A node keeps each that has come in its generation.
  [[nodiscard]] bool have(CodeId module) const;
  /// Asks for the files, since a new copy learns only by and by which modules it lacks. Returns the
  /// objections.
  [[nodiscard]] std::vector<std::string> find_missing_modules() const;

  /// Calls the first alone, so that what ends a process ends only one. Returns the objections.
  std::vector<std::string> call_each(const std::function<void(NodeId, client::NodeCall&)>& work) const;
  /// Calls all at once, and waits only briefly for each. One that is out of reach or refuses is passed over.
  void tell_each(const protocol::Question& question) const;

  [[nodiscard]] Bytes signed_file(Bytes body) const {
    return trust::signed_file(credentials_.get(), std::move(body));
  }
  /// None if the node is out of reach, or does not offer it.
  [[nodiscard]] std::optional<Bytes> download(const protocol::NodeEntry& node, const std::string& name) const;

 private:
  [[nodiscard]] client::NodeCall brief_call(const protocol::NodeEntry& node) const;

  const client::Survey& survey_;
  std::shared_ptr<trust::Credentials> credentials_;
  Duration patience_;
};

}  // namespace tw::apply
