#pragma once

// Brings modules to the nodes of a running federation.

#include "apply/code_edit.hpp"
#include "client/node_call.hpp"
#include "client/survey.hpp"
#include "folder/code_bundle.hpp"

namespace tw::apply {

RunningCode running_code(const Plan& stored, const client::Survey& survey);
CodeByType code_of(const abi::Catalog& catalog);
/// The earlier code that work which is yet to be done belongs to.
std::set<CodeId> code_of_backlogs(const client::Survey& survey);

/// The nodes that have answered a survey.
class Nodes {
 public:
  /// `survey` outlives this. `identity` is empty where there are no certificates.
  Nodes(const client::Survey& survey, const std::filesystem::path& identity, Duration patience);

  /// Has each keep and load those of the catalog's modules. Returns their objections.
  [[nodiscard]] std::vector<std::string> ship(const abi::Catalog& catalog, const std::set<CodeId>& modules,
                                              bool only_keeps = false) const;

  /// Signs code that the nodes were started with, so that a new disk can fetch it for a backlog. That takes
  /// every node to have the same files, or one could have the others run code of its making.
  void endorse_code_before(const abi::Catalog& next) const;

  /// Signs the catalog's modules again for each node that offers them under a certificate that is no longer
  /// valid. Returns the objections.
  [[nodiscard]] std::vector<std::string> renew_signatures(const abi::Catalog& catalog) const;

  /// Signs code that a copy lacks, since a backlog may need code whose signer has been withdrawn. That takes
  /// the shard's other copies, and at least two, to have the same files. It passes over the code in `tried`,
  /// and adds to that. Returns whether it has signed any.
  [[nodiscard]] bool endorse_lacking_code(const client::Survey& survey, std::set<CodeId>& tried) const;

  /// Signs the code of backlogs before copies move, since no node fetches code that only a start has brought.
  /// That takes all nodes that keep it, and at least two, to have the same files. Returns an obstacle for
  /// each code that would leave with the nodes which `staying` lacks.
  [[nodiscard]] std::vector<std::string> hand_on_code_of_backlogs(const Cluster& staying) const;

  /// Calls the first alone, so that what ends a process ends only one. Returns the objections.
  std::vector<std::string> call_each(const std::function<void(NodeId, client::NodeCall&)>& work) const;

  [[nodiscard]] Bytes signed_file(Bytes body) const {
    return trust::signed_file(credentials_.get(), std::move(body));
  }
  /// None if the node is out of reach, or does not offer it.
  [[nodiscard]] std::optional<Bytes> download(const protocol::NodeEntry& node, const std::string& name) const;

 private:
  /// Signs and ships the code if all those nodes keep the same files of it. Returns whether every node took
  /// it.
  [[nodiscard]] bool endorse(CodeId code, const std::vector<NodeId>& witnesses) const;
  [[nodiscard]] Bytes signed_bundle(const folder::CodeBundle& bundle) const;
  [[nodiscard]] std::vector<std::string> ship(const std::map<CodeId, folder::CodeBundle>& bundles,
                                              bool only_keeps) const;

  const client::Survey& survey_;
  std::shared_ptr<trust::Credentials> credentials_;
  Duration patience_;
};

}  // namespace tw::apply
