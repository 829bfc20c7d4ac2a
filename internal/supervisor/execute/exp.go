package execute
import ("os";"strings")
var expFlags = ","+os.Getenv("EXP")+","
func exp(name string) bool { return strings.Contains(expFlags, ","+name+",") }
