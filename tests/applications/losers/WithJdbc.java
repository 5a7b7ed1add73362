import java.sql.*;

/** With autosave, JDBC sends a SAVEPOINT before everything, and keeps quiet if going back to it fails. */
public class WithJdbc {
    public static void main(String[] arguments) throws Exception {
        var env = System.getenv();
        String place = env.get("PGHOST") + ":" + env.get("PGPORT") + "/" + env.get("PGDATABASE");
        Connection connection = DriverManager.getConnection(
            "jdbc:postgresql://" + place + "?autosave=always", env.get("PGUSER"), env.get("PGPASSWORD"));
        connection.setAutoCommit(false);
        connection.createStatement().execute("UPDATE seat SET buyer = 'ann'");
        System.out.println("ready");
        System.in.read();
        try {
            if (arguments[0].equals("rollback")) {
                connection.rollback();
                System.out.println("rolled back");
                return;
            }
            try {
                connection.createStatement().execute("INSERT INTO booking VALUES (1)");
            } catch (SQLException optional) {
            }
            connection.commit();
            System.out.println("confirmed");
        } catch (SQLException error) {
            System.out.println(error.getSQLState());
        }
    }
}
