package fieldlink

// VacantIndex stands, in a list of the replicas' field addresses, for a removed one whose address another has.
const VacantIndex = "-"
