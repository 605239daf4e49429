#include <tagwarden/module.hpp>

#include "avoidance.hpp"
#include "billing.hpp"
#include "field.hpp"
#include "seats.hpp"
#include "sensors.hpp"
#include "traffic.hpp"

TAGWARDEN_MODULE(port::Lidar, port::Radar, port::Pose, port::Fusion, port::Guard, port::Drive, port::Zone,
                 port::Yard, port::Tally, port::Account, port::Ledger, port::FieldLidar, port::SurgeLidar,
                 port::FieldRadar, port::FieldPose, port::SurgeFusion, port::FreeFusion,
                 port::FreeSurgeFusion, port::OpenZone, port::SeatGuard, port::SpoolTally,
                 port::ItemisedLedger)
