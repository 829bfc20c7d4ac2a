package controller
import ("os";"strconv";"strings")
var expFlags = ","+os.Getenv("EXP")+","
func exp(name string) bool { return strings.Contains(expFlags, ","+name+",") }

func expInt(name string, d int) int { if v, err := strconv.Atoi(os.Getenv(name)); err == nil { return v }; return d }
var qd, qj, lat, tiec = expInt("QD", 0), expInt("QJ", 30), expInt("LAT", 0), expInt("TIE", 1)
