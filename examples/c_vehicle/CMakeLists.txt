# vehicle.c is built against an installation, as README.md shows.
tagwarden_module(lane lane.cpp)
