#pragma once

// The order, state and connection messages of VDA 5050, version 2.1. JSON takes its names from these.

#include <cstdint>
#include <optional>
#include <string>
#include <tagwarden/any_json.hpp>
#include <vector>

// NOLINTBEGIN(readability-identifier-naming): the standard spells them so.
namespace vda {

using std::optional;
using std::string;
using std::uint32_t;
using std::vector;

enum class BlockingType : std::uint8_t { NONE, SOFT, HARD };
enum class CorridorPoint : std::uint8_t { KINEMATICCENTER, CONTOUR };

struct ActionParameter {
  string key;
  tw::AnyJson value;
};

struct Action {
  string actionType, actionId;
  optional<string> actionDescription;
  BlockingType blockingType{};
  optional<vector<ActionParameter>> actionParameters;
};

struct NodePosition {
  double x = 0, y = 0;
  optional<double> theta, allowedDeviationXY, allowedDeviationTheta;
  string mapId;
  optional<string> mapDescription;
};

struct Node {
  string nodeId;
  uint32_t sequenceId = 0;
  optional<string> nodeDescription;
  bool released = false;
  optional<NodePosition> nodePosition;
  vector<Action> actions;
};

struct ControlPoint {
  double x = 0, y = 0;
  optional<double> weight;
};

struct Trajectory {
  uint32_t degree = 1;
  vector<double> knotVector;
  vector<ControlPoint> controlPoints;
};

struct Corridor {
  double leftWidth = 0, rightWidth = 0;
  optional<CorridorPoint> corridorRefPoint;
};

struct Edge {
  string edgeId;
  uint32_t sequenceId = 0;
  bool released = false;
  string startNodeId, endNodeId;
  optional<string> edgeDescription, orientationType, direction;
  optional<double> maxSpeed, maxHeight, minHeight, orientation, maxRotationSpeed, length;
  optional<bool> rotationAllowed;
  optional<Trajectory> trajectory;
  optional<Corridor> corridor;
  vector<Action> actions;
};

struct Order {
  uint32_t headerId = 0;
  string timestamp, version, manufacturer, serialNumber, orderId;
  uint32_t orderUpdateId = 0;
  optional<string> zoneSetId;
  vector<Node> nodes;
  vector<Edge> edges;
};

enum class MapStatus : std::uint8_t { ENABLED, DISABLED };
enum class OperatingMode : std::uint8_t { AUTOMATIC, SEMIAUTOMATIC, MANUAL, SERVICE, TEACHIN };
enum class ActionStatus : std::uint8_t { WAITING, INITIALIZING, RUNNING, PAUSED, FINISHED, FAILED };
enum class ErrorLevel : std::uint8_t { WARNING, FATAL };
enum class InfoLevel : std::uint8_t { INFO, DEBUG };
enum class EmergencyStop : std::uint8_t { AUTOACK, MANUAL, REMOTE, NONE };

struct Map {
  string mapId, mapVersion;
  optional<string> mapDescription;
  MapStatus mapStatus{};
};

struct NodeState {
  string nodeId;
  uint32_t sequenceId = 0;
  optional<string> nodeDescription;
  bool released = false;
  optional<NodePosition> nodePosition;
};

struct EdgeState {
  string edgeId;
  uint32_t sequenceId = 0;
  optional<string> edgeDescription;
  bool released = false;
  optional<Trajectory> trajectory;
};

struct Position {
  double x = 0, y = 0, theta = 0;
  string mapId;
  optional<string> mapDescription;
  bool positionInitialized = false;
  optional<double> localizationScore, deviationRange;
};

struct Velocity {
  optional<double> vx, vy, omega;
};

struct BoxReference {
  double x = 0, y = 0, z = 0;
  optional<double> theta;
};

struct Dimensions {
  double length = 0, width = 0;
  optional<double> height;
};

struct Load {
  optional<string> loadId, loadType, loadPosition;
  optional<BoxReference> boundingBoxReference;
  optional<Dimensions> loadDimensions;
  optional<double> weight;
};

struct ActionState {
  string actionId;
  optional<string> actionType, actionDescription, resultDescription;
  ActionStatus actionStatus{};
};

struct Battery {
  double batteryCharge = 0;
  bool charging = false;
  optional<double> batteryVoltage, batteryHealth, reach;
};

struct Reference {
  string referenceKey, referenceValue;
};

struct Error {
  string errorType;
  optional<vector<Reference>> errorReferences;
  optional<string> errorDescription, errorHint;
  ErrorLevel errorLevel{};
};

struct Information {
  string infoType;
  optional<vector<Reference>> infoReferences;
  optional<string> infoDescription;
  InfoLevel infoLevel{};
};

struct Safety {
  EmergencyStop eStop{};
  bool fieldViolation = false;
};

struct State {
  uint32_t headerId = 0;
  string timestamp, version, manufacturer, serialNumber, orderId, lastNodeId;
  uint32_t orderUpdateId = 0, lastNodeSequenceId = 0;
  optional<vector<Map>> maps;
  optional<string> zoneSetId;
  bool driving = false;
  optional<bool> paused, newBaseRequest;
  OperatingMode operatingMode{};
  optional<double> distanceSinceLastNode;
  vector<NodeState> nodeStates;
  vector<EdgeState> edgeStates;
  optional<Position> agvPosition;
  optional<Velocity> velocity;
  optional<vector<Load>> loads;
  vector<ActionState> actionStates;
  Battery batteryState;
  vector<Error> errors;
  optional<vector<Information>> information;
  Safety safetyState;
};

enum class ConnectionState : std::uint8_t { ONLINE, OFFLINE, CONNECTIONBROKEN };

struct Connection {
  uint32_t headerId = 0;
  string timestamp, version, manufacturer, serialNumber;
  ConnectionState connectionState{};
};

}  // namespace vda
// NOLINTEND(readability-identifier-naming)
