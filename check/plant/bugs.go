package plant

var Bugs []Bug
