// Sends each sale as a lone statement, through the driver that the first argument names.
package main

import (
	"database/sql"
	"fmt"
	"os"

	_ "../../../examples/pqguard"
)

func sell(sale int) error {
	db, err := sql.Open(os.Args[1], "")
	if err == nil {
		defer db.Close()
		_, err = db.Exec("INSERT INTO booking VALUES ($1)", sale)
	}
	return err
}

func main() {
	var sale int
	for _, end := fmt.Scan(&sale); end == nil; _, end = fmt.Scan(&sale) {
		if err := sell(sale); err != nil {
			fmt.Printf("%q\n", err)
		} else {
			fmt.Println("confirmed")
		}
	}
}
